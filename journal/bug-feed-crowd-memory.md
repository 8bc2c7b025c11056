# Many consumers of one huge line take a node beyond its memory

This bug is open: each worker fetches its own copy of a large transaction, although its node will send only one.

**How it shows.** In `tools/defects/feed_crowd_memory.py`, sixteen consumers keep asking a node of 256 MiB with four workers for a transaction of 29 MiB. That script is its test, and is expected to fail. With one consumer the node stays at 197 MiB.

**The cause.** A shard sends the next record whatever its size, and each worker's coordinator reads history by itself. A page is known to be large only when it is in memory.

**What was tried.** [Streaming the line, and holding one large page at a time](bug-feed-long-values.md), took the peak from 600 MiB to between 314 and 351. The other pages are dropped at once, but they have been fetched by then.

**What can be done.** A shard must tell the size of a large record before it sends it, and the workers must share the room to fetch it.
