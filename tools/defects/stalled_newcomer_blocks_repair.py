"""A seventh node joins six, and its disk hangs before it has been filled. It has no vote, so that should harm nothing.
Later one of the six dies. Its replicas must be rebuilt on the five healthy nodes, so that the death of one more stops no
shard (P67 and P147; journal/bugs/cluster/stalled-newcomer-blocks-repair.md).

In the control the seventh node is killed at the same moment.
"""

import time

from rig import CONTROL, eventually, failed, judge
from sick_disk import SickDisk

NEWCOMER, DEAD_AFTER, PATIENCE = 6, 5, 45


class Growing(SickDisk):
    sick = NEWCOMER

    def flags(self, node):
        return {**super().flags(node), "--dead-after": f"{DEAD_AFTER}s"}


def check():
    with Growing(size=6, shards=24, memory_mib=256) as cluster:
        cluster.settle()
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


judge(check)
