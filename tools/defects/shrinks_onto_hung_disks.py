"""Five nodes keep five replicas of each shard. Two disks hang on syncs. A second later, before those nodes are called
slow, the operator runs `tallyport replicas 3`. Three of each shard's five replicas are sound, so every shard must
go on serving (P6; journal/bugs/cluster/shrinks-onto-hung-disks.md).

In the control the two nodes are killed instead of having their disks hang.
"""

import os
import time
from typing import Any

from rig import CONTROL, eventually, judge
from sick_disk import SickDisk

SICK = (3, 4)


class TwoSickDisks(SickDisk):
    def options(self, node: int) -> dict[str, Any]:
        sick = {"LD_PRELOAD": str(self.library), "HANG_FLAG": str(self.flag)}
        return {"env": {**os.environ, **sick}} if node in SICK else {}

    def command(self, *words: Any, **more: Any) -> Any:
        return super().command(*words, *(["--replicas", 5] if words[0] == "init" else []), **more)


def check() -> None:
    with TwoSickDisks(size=5, shards=10, memory_mib=256) as cluster:
        cluster.settle()
        if CONTROL:
            cluster.stop(*SICK)
        cluster.flag.touch()
        time.sleep(1)
        cluster.command("replicas", 3, timeout=10)
        eventually(25, cluster.stuck_shards, "after `replicas 3` beside two sick nodes of five")


if __name__ == "__main__":
    judge(check)
