"""One of five nodes has a disk that hangs on syncs. Two others have a planned reboot (SIGUSR1, an empty `--run-dir`), one
after the other, with time between. Four nodes then run on sound and current disks, and the shards that the sick node shares with
a rebooted one must take writes.

What must hold: every shard with a majority keeps serving, after a planned reboot too (P6-P9), and "a witness whose disk
hangs is no worse than a dead one" (docs/internals/restarts.md).

The sick node still answers heartbeats, so the shard map's leader stays in office, and the sick node's grant needs a sync.
So the rebooted replicas of the map must be able to leave it out while a witness leads, or no run is recorded.

In the control the sick node is killed instead of having its disk hang.
"""

import re
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, eventually, judge
from sick_disk import SICK, SickDisk


class SickMachines(Machines, SickDisk):
    pass


def check():
    with SickMachines(size=5, shards=10, memory_mib=256) as cluster:
        cluster.settle()
        if CONTROL:
            cluster.stop(SICK)
        cluster.hang()
        planner = int(re.search(r"kept by \S+:(\d+)", cluster.command("status").stdout)[1]) - cluster.port
        rebooted = [node for node in range(5) if node not in (SICK, planner)][:2]
        for node in rebooted:
            cluster.switch_off(node, how=signal.SIGUSR1)
            cluster.start(node)
            time.sleep(6)
        eventually(25, lambda: cluster.stuck_shards(planner), "after two planned reboots beside a sick node")


if __name__ == "__main__":
    judge(check)
