"""Four nodes start on snapshots from different moments, and are refused. The operator does what `status` says, and starts each with
--accept-partial-transactions. The cluster must serve.

docs/runbook/moves-and-copies.md: "The same flag takes real copies as they are".

The flag counted only on the nodes that were held back, which are the later ones. The earlier ones, which have lost writes, counted
as rolled back. In the control no volume is rolled back."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, SetUpFailed, eventually, judge


def check():
    with Machines(size=4, memory_mib=256) as cluster:
        cluster.settle()
        nodes = range(cluster.size)
        for node in nodes:
            cluster.stuck_shards()
            cluster.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}", ignore=shutil.ignore_patterns("BALLAST"))
            cluster.processes[node].send_signal(signal.SIGCONT)
            cluster.stuck_shards()
            time.sleep(0.6)
        cluster.switch_off(*nodes)
        for node in () if CONTROL else nodes:
            cluster.roll_back_volume(node, cluster.root / f"copy{node}")
        cluster.start(*nodes)
        time.sleep(5)
        if not CONTROL and "--accept-partial-transactions" not in cluster.command("status").stdout:
            raise SetUpFailed("the snapshots were not refused")
        cluster.stop(*nodes, how=signal.SIGTERM)
        cluster.start(*nodes, extra=["--accept-partial-transactions"])
        time.sleep(1)
        eventually(30, cluster.stuck_shards, "snapshots that were accepted")


judge(check)
