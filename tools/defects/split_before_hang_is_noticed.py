"""One of six nodes has a disk that has just begun to hang on syncs. A quiet shard that has a follower there is told to
split, and then a shard that has nothing there. The second split must end (P165), since all of its nodes are sound.

The cause: the new shard is founded on the sick node. A founder is a voter from the start, so `must_be_replaced`
(core/placement/src/planner/repair.rs) does not move it once the node has said that its disk hangs.

In the control the node is killed instead.
"""

from rig import judge
from split_beside_hung_disk import check_splits

if __name__ == "__main__":
    judge(lambda: check_splits(lambda _: None))
