# Callers that wait are refused after a pause, if their replies do not fit

This bug is open: after a node has stood still, a shared connection whose callers wait for more replies than the node can withhold has its writes refused until it is idle for a moment or connects again.

**How it shows.** In `tools/defects/stale_among_many.py`, four callers with pipelines of a thousand writes share a connection to a node that has nine hundred others. Ten seconds after a pause, every write is still refused. The script is expected to fail.

**The cause.** [Such callers fall quiet](bug-stale-for-callers.md) only if all their replies are withheld, and a connection may hold only its share of the node's spare memory.
The same must happen if their backlog takes more than about three quarters of a second to arrive, since replies are withheld for only 2 seconds, and over a second of those must be quiet.

**What was tried.** Raising the limit from 64 KiB to that share cured the case of few connections. With no limit, a node that is short of memory would close connections, and [some clients then repeat their writes](bug-resent-after-hang-up.md).

**What may work.** [The argument about streams](bug-stale-for-good.md) does not cover these callers, since they do fall quiet. A node could note the offset at which the input stopped for a second, while it runs nothing, and end the backlog there if that proves to be the end of a command.
