# A node that was cut off called its clients back

A node that was cut off named itself in its map again ten seconds after its clients had left, and now leaves itself out for as long as its replica has no leader.

**How it showed.** [Stock clients that refreshed their maps](stuck-on-cut-off-node.md) left such a node and then went back to it, where they got `UNAVAILABLE` until their next refresh.

**The cause.** A worker left its own node out only for a shard that it had pinged in vain for 2 seconds. But pings stop, and are forgotten, once no request has wanted the shard for 10 seconds. A worker that had never been asked for the shard named its own node all along.

**The fix.** [A worker](../../../core/node/src/client_routes.rs) also leaves its node out for a shard whose replica on that node has had no leader for 2 seconds. Every worker is told that already, with or without requests. When `MOVED` is answered has not changed.

**The test** is `a_node_that_is_cut_off_does_not_call_its_clients_back_until_the_cut_ends`. The mutant is `cut_off_calls_back`.

**Wrong guesses.** There were none. Remembering the pings would not have helped a worker that had sent none.

**The cost.** A node cannot tell being cut off from the others having lost power. For a shard that has lost its majority, it may now name a dead node even while nobody asks for that shard. No message was added, and no format changed.
That can delay a client's start. With two of five nodes frozen and the first shard lost, redis-py's first write to a healthy shard came after 5 to 12 seconds instead of under 2. Before the fix it took as long only while other clients were asking for the lost shard.
About one start in four of ioredis with its default settings hangs there, with the fix or without it, since the map names a frozen node for some lost shard either way.
