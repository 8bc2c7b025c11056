"""One of six nodes has a disk that hangs on syncs, and `status` has said so. A quiet shard that has a follower there is
told to split, and then a shard that has nothing there. The node must be given no replica ("A node whose disk hangs is
given no replicas", docs/guarantees.md), and the second split must end (P165), since all of its nodes are sound.

The cause: `Planner::can_split` (core/placement/src/planner/splits.rs) never looks at `disk_hangs`, and the follower of
a quiet shard counts as caught up. So the new shard is founded on the sick node. A founder is a voter from the start,
so `must_be_replaced` does not move it, and the node is not silent, so `--dead-after` never does. The cut waits for every
replica, and every later split in the cluster waits for that cut.

In the control the node is killed instead.
"""

import time

from rig import judge
from sick_disk import SickDisk
from split_beside_hung_disk import check_splits


def wait_until_noticed(cluster: SickDisk) -> None:
    cluster.add_user()
    deadline = time.monotonic() + 25
    while "its disk hangs" not in cluster.command("status").stdout and time.monotonic() < deadline:
        time.sleep(0.5)


if __name__ == "__main__":
    judge(lambda: check_splits(wait_until_noticed))
