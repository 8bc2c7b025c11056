"""One of six nodes has a disk that takes 400 ms for a sync, so it is called slow but does not hang. A quiet shard that has a
follower there is told to split, and then a shard that has nothing there. No client sends anything.
The second split must end (P165), since all of its nodes are sound.

The cause: a cut waits until every voter of the new shard is caught up (`is_replicated`, core/node/src/replica.rs),
which this one never is, and `holds_up_split` (core/placement/src/planner/repair.rs) replaces only one whose disk hangs.

In the control the disk is as quick as the others.
"""

import time

from rig import CONTROL, SetUpFailed, judge, require
from sick_disk import HANGING_SYNCS, SICK, SickDisk

DELAY_MS = 400


class SlowDisk(SickDisk):
    source = HANGING_SYNCS.replace("while (", "if (").replace("usleep(10000)", f"usleep({DELAY_MS * 1000})")


def check() -> None:
    with SlowDisk(size=6, shards=12, memory_mib=256) as cluster:
        cluster.settle()
        places = {tag: cluster.locate(tag) for tag in cluster.tags}
        beside = [tag for tag, (_, leader, nodes) in places.items() if SICK in nodes and leader != SICK]
        apart = [tag for tag, (_, _, nodes) in places.items() if SICK not in nodes]
        if not beside or not apart:
            raise SetUpFailed(f"the shards lie otherwise: {places}")
        if not CONTROL:
            cluster.flag.touch()
        time.sleep(3)
        first = cluster.command("split", "--key", beside[0], timeout=10)
        second = cluster.command("split", "--key", apart[0], timeout=50)
        status = cluster.command("status").stdout.splitlines()
        waits = [line for line in status if "waiting for" in line or "is slow" in line]
        require(
            second.returncode == 0,
            f"a shard on sound nodes has not split after 50 s (the first split gave {first.returncode}): {waits}",
        )


if __name__ == "__main__":
    judge(check)
