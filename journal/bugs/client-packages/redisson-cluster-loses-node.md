# Redisson lost a node for good, and with it its locks

A node came back from a short cut to lead wholly different shards, and Redisson in cluster mode never used it again.

**Who found it.** An independent model's test of the clients.

**How it showed.** After two cuts of two seconds, 31 of 240 keys failed with "RedisClient is shutdown", and a rival took 85 locks that were held.

**The cause.** Redisson counts the slots of each master, and shuts its connections when the count reaches zero, although the same map gives it new slots. That was inferred from its code, and the fix bears it out.

**The fix.** For 15 seconds, `CLUSTER NODES` leaves such a node one slot of each shard that it has lost.

**The test.** `tools/defects/redisson_cluster_loses_node.py`, which depends on the machine's speed, and `a_node_that_has_just_exchanged_all_its_shards_keeps_a_slot_of_each`.

**Wrong guesses.** A slot that each node keeps for ever also passed, and needs no memory. But the interface says that the reply names each slot's leader, and Redisson does not name itself, so it could not be given to that client alone.

**The cost.** Keys of those few slots take a hop meanwhile. A Redisson that waits over 15 seconds between two maps, or asks a node that has just started, can still meet the bug.
