# A paused node ran the end of a backlog that arrived slowly

Only the first second of a backlog was taken for stale, so over a slow link an abandoned write still replaced a newer value.

The sizes, times and hang-ups of this entry, and their tests, have since been replaced by [one rule](late-huge-backlog.md).

**How it showed.** In `tools/defects/late_slow_backlog.py`, a client on a link of 1 Mbit/s sends 400 KB to a paused node, gives up, and writes its last key through another node. The resumed node put the old value back.

**The cause.** [The earlier fix](late-backlog.md) allowed the rest of a backlog one second to arrive.

**The fix.** Once a read of stale input returns 32 KiB or more, input is stale until the client has sent nothing for a second. If that has not happened after 3 seconds, the node answers what it has read and closes the connection.
Every write since the standstill has been refused by then, so a client that sends again what was not answered repeats nothing. One that [would send its whole pipeline again](resent-after-hang-up.md) is no longer hung up on.

**The test.** `a_large_backlog_is_refused_until_its_client_is_quiet_or_has_been_hung_up_on`.

**Wrong guesses.** No fixed time is long enough, and on a busy connection nothing marks where the old input ends.

**The cost.** A busy connection that had 32 KiB waiting has its writes refused for 3 seconds instead of one, and must then connect again. No format changed.

**What remains.** Bytes that the network holds back for over a second with nothing before them, as after several lost packets in a row, look new. A node cannot tell when they were sent.
