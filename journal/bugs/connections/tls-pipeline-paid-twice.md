# A slow pipeline under TLS was hung up on and repeated

After a pause, the segments of a TLS record passed for the commands of many callers, so the node hung up and redis-py repeated its writes.

The signs of many callers, and their tests, have since been replaced by [one rule](../../decisions/hanging-up.md).

**Who found it.** An independent model's test of the fixes to connections.

**How it showed.** In `tools/defects/tls_pipeline_paid_twice.py`, redis-py sends 30,000 `INCR`s over TLS at 1 Mbit/s. Those from before the pause were made twice, with no error.

**The cause.** The [signs of many callers](backlog-outlasts-refusal.md) asked only whether the session was between commands. Part of a record gives the session nothing, and redis-py ends each record with a command.

**The fix.** An arrival that ends within a record does not end with a command, for any sign.

**The test.** The script, and `nor_is_it_a_sign_of_many_callers`.

**Wrong guesses.** There were none.

**The cost.** The socket is asked for its state at each such arrival during a backlog. No format changed.
