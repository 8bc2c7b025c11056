# A pause made a node refuse a stream of writes for good

A connection whose socket never emptied stayed stale for as long as it lasted, and is now closed after 3 seconds or served again after 16 MiB.

**How it showed.** In `tools/defects/stale_for_good.py`, a client streams writes as fast as its node takes them. Ten seconds after a pause of three, the healthy node still refused every one.

**The cause.** [Input was stale](bug-late-write.md) until its socket was found empty, which a stream never allows.

**The fix, its test and its cost** are those of [the backlog that arrived slowly](bug-late-slow-backlog.md).
