# Hanging up on a backlog made a client repeat its writes

A node that hung up on a long pipeline after a standstill made its client send the whole of it again, with the writes that had committed.

The sizes, times and hang-ups of this entry, and their tests, have since been replaced by [one rule](late-huge-backlog.md).

**How it showed.** In `tools/defects/resent_after_hang_up.py`, a client on a link of 1 Mbit/s pipelines 10,000 `INCR`s, and its node is paused for three seconds. About 1,000 keys were counted twice, and so they were with redis-py 8.2.1, which reported no error.

**The cause.** [The fix for slow backlogs](late-slow-backlog.md) closed any connection that was not quiet 3 seconds after a standstill. But a client that is still sending has read no reply, and repeats all of its pipeline.

**The fix.** A node hangs up only on a connection that has never started a write without an ID, since all that such a client may send again is harmless. Any other has its writes refused until it is quiet for a second, or has sent 16 MiB, which is more than its sockets hold by default.

**The test.** `a_client_that_has_written_without_an_id_is_not_hung_up_on_nor_refused_for_good`.

**Wrong guesses.** The first fix told a long pipeline from a shared connection by whether its reads ended lines. [Some pipelines' reads do](resent-whole-lines.md).

**The cost.** A connection that writes without IDs and is never quiet can have [all its writes refused for minutes](stale-for-minutes.md). No format changed.
