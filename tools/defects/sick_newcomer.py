"""Two deaths in turn among six nodes, after a seventh has joined and its disk has hung."""

import time
from collections.abc import Callable

from rig import CONTROL, eventually, failed
from sick_disk import SickDisk

NEWCOMER, DEAD_AFTER, PATIENCE = 6, 5, 45


class Growing(SickDisk):
    sick = NEWCOMER

    def flags(self, node: int) -> dict[str, str]:
        return {**super().flags(node), "--dead-after": f"{DEAD_AFTER}s"}


def check_repair(kind: type[Growing], prepare: Callable[[Growing], object]) -> None:
    with kind(size=6, shards=24, memory_mib=256) as cluster:
        prepare(cluster)
        holders = {tag: set(cluster.locate(tag)[2]) for tag in cluster.tags}
        cluster.start(NEWCOMER)
        eventually(20, lambda: failed(cluster.client(NEWCOMER)("GET", "any")) and "no reply", "joining")
        cluster.stop(NEWCOMER) if CONTROL else cluster.flag.touch()
        time.sleep(15)

        moving = [tag for tag in cluster.tags if NEWCOMER in cluster.locate(tag)[2]] or cluster.tags
        first, second, via = holders[moving[0]]
        cluster.stop(first)
        end = time.monotonic() + PATIENCE
        while time.monotonic() < end:
            cluster.stuck_shards(via)
            time.sleep(1)
        before = cluster.command("status", via=via).stdout.splitlines()[0]
        cluster.stop(second)
        eventually(
            15,
            lambda: cluster.stuck_shards(via),
            f"{PATIENCE} s after a death, with --dead-after {DEAD_AFTER}s, status said {before!r}; after the next",
        )
