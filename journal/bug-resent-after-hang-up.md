# Hanging up on a backlog makes a client repeat its writes

This bug is open: a node that hangs up on a long pipeline after a standstill makes its client send the whole of it again, with the writes that had committed.

**How it shows.** In `tools/defects/resent_after_hang_up.py`, a client on a link of 1 Mbit/s pipelines 10,000 `INCR`s, and its node is paused for three seconds. About 1,000 keys were counted twice, and so they were with redis-py 8.2.1, which reported no error. The script is expected to fail.

**The cause.** [The fix for slow backlogs](bug-late-slow-backlog.md) closes a connection that is not quiet 3 seconds after a standstill. It supposed that a client sends again only what was not answered. But a client that is still sending has read no reply, and repeats all of its pipeline.

**What can be done.** No fix has been tried. Going on with the refusals until the client is quiet would cure it, but would [refuse an endless stream for good](bug-stale-for-good.md). Writes with IDs are not repeated.
