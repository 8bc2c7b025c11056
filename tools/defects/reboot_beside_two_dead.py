"""Five nodes keep five replicas of each shard. Two are dead, and the other three serve. One of those has a planned
reboot: SIGUSR1, an empty `--run-dir`, and a start on its own disk. Three of five replicas then run on current disks,
and every shard must serve.

The same holds with the default three replicas, if one of the two died long ago and was replaced, so that `status`
has said HEALTHY since. The map keeps that voter. A cluster that always had four nodes serves in the same state.

What must hold: every shard with a majority keeps serving, after a planned reboot too (P6-P9). "A planned reboot need
not wait. From five nodes up, it is enough that the node stopped cleanly" (docs/runbook/node-that-waits.md).

From five nodes up a seal counts only once the shard map has recorded the run, and the map needs the rebooted replica
for its own majority. So that replica must have a ticket.

The control restarts only the process.
"""

import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, Broken, SetUpFailed, eventually, judge, require

REBOOTS, STAYS = 3, 4


class FiveReplicas(Machines):
    def command(self, *words, **more):
        return super().command(*words, *(["--replicas", 5] if words[0] == "init" else []), **more)


class QuickRepair(Machines):
    def flags(self, node):
        return {**super().flags(node), "--dead-after": "5s"}


def outage(kind, is_first_replaced, context):
    with kind(size=5, shards=3, memory_mib=256) as cluster:
        cluster.settle()
        cluster.stop(0)
        if is_first_replaced:
            time.sleep(8)
            eventually(20, lambda: cluster.unhealthy(STAYS), "repairing")
        cluster.stop(1)
        time.sleep(1.5)
        if stuck := cluster.stuck_shards(STAYS):
            raise SetUpFailed(stuck)
        if CONTROL:
            cluster.stop(REBOOTS, how=signal.SIGTERM)
        else:
            cluster.switch_off(REBOOTS, how=signal.SIGUSR1)
        cluster.start(REBOOTS)
        try:
            eventually(20, lambda: cluster.stuck_shards(STAYS), context)
        except Broken as seen:
            return str(seen)


def check():
    seen = [
        outage(FiveReplicas, False, "with five replicas"),
        outage(QuickRepair, True, "with three, after one dead node was replaced"),
    ]
    require(not any(seen), "; ".join(filter(None, seen)))


if __name__ == "__main__":
    judge(check)
