# A leader that had been suspended serves expired keys

This bug is open: a leader whose clocks were all stopped goes by the old time until its next reading, at most half a second later.

**How it shows.** One node is down, so no other can take over. The leader is suspended for six seconds, and then returns a key that had three to live. `tools/defects/clock_stopped_read.py` is its test, and is expected to fail.
For the same reason `TTL` is too high, and a commit is dated too early. Nothing is deleted early.

**The cause.** [Nothing inside such a node shows that it has slept](bug-clock-stopped-expiry.md). Only a question that is sent after a request came can tell.

**What can be done.** No fix has been tried. Every request that meets a key with a lifetime could [wait for the clocks](bug-clock-small-leap.md), which would cost each a round trip before it runs, and so could every commit that is dated.
The peer's timestamp on the reply that confirms a read or a commit shows the sleep for nothing, but only after the request has been evaluated.
