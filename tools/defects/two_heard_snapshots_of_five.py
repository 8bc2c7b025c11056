"""As two_fresh_snapshots_of_five, but the MSET goes through a node outside the shard, which keeps running. The planner has
heard of no write since the snapshots, but that node has. No read may miss the keys. A refusal is right.

docs/guarantees.md: if a majority is old, "Tallyport refuses wherever a node that it can reach can tell".

The two learn of their loss from that node's frames (core/node/src/replica_set/lost_writes.rs). The control rolls back one volume."""

from rig import judge
from two_fresh_snapshots_of_five import check

judge(lambda: check(is_heard=True))
