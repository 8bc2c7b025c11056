"""One of three nodes is given an empty disk, and the cluster becomes healthy again. Seconds later all three lose power, and another
comes back on a snapshot of its volume. Two disks are current, so every shard must serve. In the control no disk was replaced.

docs/internals/restarts.md: among three nodes, "one old disk in a power cut stops nothing".

The replaced member stays in the saved map for `save_delay` (10 s). If `LostWrites::set_map` counted it as a fourth node, the old
disk would believe only current witnesses, and the other two would wait for it."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, eventually, judge


def check():
    with Machines(memory_mib=256) as cluster:
        cluster.settle()
        if not CONTROL:
            cluster.switch_off(2)
            shutil.rmtree(cluster.dir(2))
            cluster.start(2)
            time.sleep(1)
            eventually(40, cluster.unhealthy, "after the replacement")
        cluster.processes[1].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        shutil.copytree(cluster.dir(1), cluster.root / "copy", ignore=shutil.ignore_patterns("BALLAST"))
        cluster.processes[1].send_signal(signal.SIGCONT)
        for tag in cluster.tags * 2:
            cluster.client(1).insist("SET", tag, 1)
        cluster.switch_off(0, 1, 2)
        cluster.roll_back_volume(1, cluster.root / "copy")
        cluster.start(0, 1, 2)
        time.sleep(1)
        eventually(25, cluster.stuck_shards, "after a power cut with one old disk")


judge(check)
