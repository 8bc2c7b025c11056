# Repairing a cluster stopped the shards that a damaged node led

With one node `WAITING` and one `DAMAGED`, adding nodes and decommissioning stopped the shards that the damaged node led, and `decommission` never returned.

**How it showed.** `tools/defects/damaged_source.py` flips bits in one node's table, until a compaction finds them, and cuts another node's log short. All six shards go on serving.
It then does what the runbook says. Three of the six stopped as soon as their copies began.

**The cause.** A damaged node was given its share of the leaderships like any other, and a leader is the source of every snapshot. A snapshot reads all of a shard's rows, so it met the bad block.
That stopped the replica, whose vote the shard needed, although the third node held every row intact.

**The fix.** A replica on a damaged disk [declines to lead](../../../core/replication/src/leader_transfer.rs), as one on a stalled disk does. As a follower it reads no rows, and its vote lasts until the copies are done.

**The test.** The simulator's scenario `a_damaged_node_that_a_majority_needs_is_not_the_source_of_a_copy` fails without the fix.

**The wrong guess** was that the planner had moved the wrong replica first. The simulator's damaged disks could still be read in full, so it passed the same story until it was given bad blocks.

**The cost.** The sound nodes lead more shards while a node is damaged. If every live voter of a shard is damaged, one of them still leads, and a copy may meet its damage.
