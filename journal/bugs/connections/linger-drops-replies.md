# A stop dropped the replies of a client that stalled briefly

A node closed a socket that still held replies once its client had taken none for two seconds.

**Who found it.** An independent model's test of the fixes to connections.

**How it showed.** In `tools/defects/linger_drops_replies.py`, a client stands still for 2.8 seconds while its node gets SIGTERM. Its next command reset the socket, and committed `INCR`s went unanswered.

**The cause.** The two seconds for which [a connection lingers](stop-drops-replies.md) applied whether or not its replies had been delivered.

**The fix.** They begin once everything has been delivered. A socket that holds replies stays open for the whole 10 seconds of a stop or a revocation, and otherwise until its client has taken nothing for a minute.

**The test.** The script, and `a_socket_that_holds_the_last_replies_outlasts_a_stall_of_its_client_but_not_for_ever`.

**Wrong guesses.** Three seconds would pass the script, but the window of a slow, steady reader can stay closed for longer.

**The cost.** A client that never takes its last replies can delay a stop by 10 seconds. No format changed.
