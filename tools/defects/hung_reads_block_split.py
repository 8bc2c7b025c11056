"""One of six nodes has a disk that answers no reads, while its writes and syncs work. It has handed over its leaders, and
keeps up as a follower. A shard that has a follower there is told to split, and must do so, as it did within two seconds
before the fix for split_onto_hung_disk.

The cause: `Planner::can_split` (core/placement/src/planner/splits.rs) refuses on `disk_hangs`, which hung reads set too
(core/placement/src/heartbeater.rs), although such a follower takes the copy. Nothing replaces the parent's voter
there, so the split does not begin while the fault lasts, though three sound nodes could take the replica.

In the control no read hangs.
"""

import os
import time

from rig import CONTROL, SetUpFailed, at_once, judge, require
from sick_disk import HANGING_READS, SICK, SickDisk

KEYS, PATIENCE = 100, 40


class HungReads(SickDisk):
    source = HANGING_READS

    def flags(self, node: int) -> dict[str, str]:
        return {**super().flags(node), "--dead-after": "5s"}


def make_reads_hang(cluster: HungReads) -> None:
    cluster.flag.touch()
    deadline = time.monotonic() + 40
    for number in range(KEYS):
        at_once(lambda tag, number=number: cluster.client()("GET", f"{tag}{number}"), cluster.tags)
        if "its disk hangs" in cluster.command("status").stdout:
            return
        if time.monotonic() > deadline:
            break
        time.sleep(1)
    raise SetUpFailed("no read has hung")


def check() -> None:
    with HungReads(size=6, shards=6, memory_mib=256) as cluster:
        client = cluster.client()
        for number in range(KEYS):
            client.insist("MSET", *[word for tag in cluster.tags for word in (f"{tag}{number}", os.urandom(20_000))])
        cluster.restart()
        cluster.settle()
        if not CONTROL:
            make_reads_hang(cluster)
        time.sleep(3)
        tag = next(tag for tag in cluster.tags if SICK in cluster.locate(tag)[2])
        done = cluster.command("split", "--key", tag, timeout=PATIENCE)
        require(
            done.returncode == 0,
            f"a shard with a follower whose reads hang has not split: {done.stdout.strip()}; "
            f"status lists {len(cluster.status().get('splitting') or [])} splits",
        )


if __name__ == "__main__":
    judge(check)
