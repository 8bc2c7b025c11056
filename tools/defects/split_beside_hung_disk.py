"""Six nodes, one of whose disks hangs on syncs, and two splits of which only the first has a replica there."""

import time
from collections.abc import Callable

from rig import CONTROL, SetUpFailed, require
from sick_disk import SICK, SickDisk


class QuickRepair(SickDisk):
    def flags(self, node: int) -> dict[str, str]:
        return {**super().flags(node), "--dead-after": "5s"}


def check_splits(prepare: Callable[[SickDisk], object]) -> None:
    """`prepare` runs once the disk hangs. In the control the node is killed instead."""
    with QuickRepair(size=6, shards=12, memory_mib=256) as cluster:
        cluster.settle()
        places = {tag: cluster.locate(tag) for tag in cluster.tags}
        beside = [tag for tag, (_, leader, nodes) in places.items() if SICK in nodes and leader != SICK]
        apart = [tag for tag, (_, _, nodes) in places.items() if SICK not in nodes]
        if not beside or not apart:
            raise SetUpFailed(f"the shards lie otherwise: {places}")

        if CONTROL:
            cluster.stop(SICK)
        else:
            cluster.flag.touch()
            prepare(cluster)
        time.sleep(3)
        first = cluster.command("split", "--key", beside[0], timeout=10)
        second = cluster.command("split", "--key", apart[0], timeout=40)
        status = cluster.command("status").stdout.splitlines()
        waits = [line for line in status if "waiting for" in line or "disk hangs" in line]
        require(
            second.returncode == 0,
            f"a shard on sound nodes has not split after 40 s (the first split gave {first.returncode}): {waits}",
        )
