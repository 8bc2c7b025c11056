"""One of five nodes dies and is replaced, and `status` says HEALTHY. Later another machine crashes and is back within
a second, on its own disk, while the other three run. Its replica of the shard map must rejoin. Otherwise the cluster
never heals, the map is lost when one more node dies, and a plain restart of a process then stops the
shards that have two current replicas.

What must hold: "With one node dead, a restarted process serves at once" (docs/guarantees.md), every shard with a
majority keeps serving (P6), and a node that comes back catches up by itself (P12).

The map's group keeps a dead voter for which there is no other node. So a claim must be able to leave that one out, even
while the group has a leader.

In the control only the process crashes, and not its machine.
"""

import time

from power_cut_bad_disk import Machines
from rig import CONTROL, Broken, SetUpFailed, eventually, judge, require

STAYS, CRASHES, DIES, RESTARTS, REPLACED = range(5)


class QuickRepair(Machines):
    def flags(self, node):
        return {**super().flags(node), "--dead-after": "8s"}


def within(seconds, complaint, context):
    try:
        eventually(seconds, complaint, context)
    except Broken as seen:
        return str(seen)


def check():
    with QuickRepair(size=5, shards=6, memory_mib=256) as cluster:
        cluster.settle()
        cluster.stop(REPLACED)
        time.sleep(10)
        if seen := within(20, cluster.unhealthy, "repairing"):
            raise SetUpFailed(seen)
        time.sleep(3)
        (cluster.stop if CONTROL else cluster.switch_off)(CRASHES)
        cluster.start(CRASHES)
        time.sleep(2)
        seen = [within(25, cluster.unhealthy, "after one machine crashed and came back")]
        cluster.stop(DIES)
        time.sleep(3)
        cluster.stop(RESTARTS)
        cluster.start(RESTARTS)
        seen.append(within(20, cluster.stuck_shards, "after a death and a restart of a process"))
        require(not any(seen), "; ".join(filter(None, seen)))


if __name__ == "__main__":
    judge(check)
