# What tools made for Redis are told

**Conclusion.** `INFO` counts the cluster's keys but never waits long for that. `CLIENT LIST` and `KILL` go round a node's workers as one message. Tracking invalidates each key as soon as it is read. The other options were weighed and not built.

Exporters found none of their lines in `INFO`, and a client that caches could not connect, since `CLIENT TRACKING` is part of its handshake.

| the count of keys | |
|---|---|
| The keys of the shards that this node leads. | It is free, but it disagrees with `DBSIZE` on a server that calls itself standalone, and jumps at each election. |
| A `DBSIZE` for each `INFO`. | ioredis sends `INFO` as it connects, so in a failover every reconnection would wait for the lost shard. |
| **One count at a time on each worker, a millisecond apart for each shard, and waited for for 0.1 s.** | Chosen. Keys with an expiry are not counted, since no shard keeps that number. Parsers need `expires` and `avg_ttl` to be there, so they are -1. At first they were 0, which passed for a true count. |

| tracking | |
|---|---|
| Leaders remember who has read each key. | It would save reads. But every write would look at that table, and each election would have to empty every client's cache. |
| Accept the command and send nothing. | Caches would be stale for ever. |
| **Invalidate straight after the reply.** | Chosen. rueidis read 1,600 values just after another node had written them, and none was stale. `BCAST` has no read to follow, so it is refused. |

A table of connections that all workers share would make `CLIENT LIST` simple, but every command would then write to shared memory. The message costs the other commands nothing.

A block of 10,000 `SET`s, `ZADD`s, `RPUSH`es or `INCR`s took 0.04 to 0.08 s from redis-py, in single runs on three nodes and two cores. One of 10,000 `RENAME`s ran out of time, since each reads first.

**`RESTORE`** is decoded in the session, into the steps that would have made the key, so no shard knows of it. Without `REPLACE` it has a guard. Reading first would have made each one of a pipeline run alone.
The one crate for LZF that was looked at is deprecated, so those twenty lines are ours. LZF can grow 88 times, so what a payload holds is charged as the steps of a `COPY` are.
140 keys of five types and seven sizes, dumped by Redis 6.2.6, 7.0.15 and 8.8.0 and Valkey 9.1.0, all read back the same.
