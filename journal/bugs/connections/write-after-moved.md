# A write after a redirect failed on a healthy cluster

A connection that had been answered `MOVED` had its next write refused with `OVERLOADED`, although nothing was wrong with the cluster.

**How it showed.** An application on ioredis saw 2 of 18 writes fail, and one on redis-py 1 of 18. `tools/defects/write_after_moved.py` shows it.

**The cause.** It was the fix for [a repeated write](moved-pipeline.md). Any write behind a redirected command may belong to its pipeline, so it must not run. But healthy nodes sent `MOVED` merely to freshen maps, and stock clients hand `OVERLOADED` to their callers.

**The fix.** A stale map no longer earns a `MOVED`. Only a node that is cut off sends one, which it judges by more shards being silent than answering. The connection is [soon closed](overtaken-redirect.md), so no connection is left that cannot write once the node is back.
The refusal of writes and the doubling of the threshold are gone.

**The tests.** `no_node_of_a_healthy_cluster_sends_its_clients_away`, and `no_write_follows_a_moved_that_would_repeat_or_reorder_it`.

**Wrong guesses.**

- Closing with each `MOVED` is not enough on a healthy cluster, since a write that is on its way would be left without a reply.
- Answering that write `MOVED` too would make some clients resend a pipeline, and others half a block.
- Never redirecting would leave ioredis, Lettuce and redis-py on a node that is cut off, for as long as it is.
- One silent shard is no reason to close a connection, whose other callers are being served.

**The cost.** With their default settings, those three clients do not fetch a map when a node comes back or a leader moves, so they pay a hop until something else makes them. A periodic refresh cures that.
Commands that are on their way to a cut-off node when it says `MOVED` are refused. No format changed.
