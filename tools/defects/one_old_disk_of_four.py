"""Four nodes lose power, and one comes back on a snapshot of its volume. Every shard has two current disks, and must serve,
as it did in f4bd482c. The control rolls nothing back.

docs/guarantees.md: "After a power cut, the cluster recovers by itself when all its nodes are back."

Cause: with `has_bystanders` (core/node/src/replica_set/lost_writes.rs) the old disk believes only current witnesses, and is no
witness itself. The other two have rebooted, so they wait for it."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, eventually, judge


def check():
    with Machines(size=4, memory_mib=256) as cluster:
        cluster.settle()
        cluster.processes[1].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        shutil.copytree(cluster.dir(1), cluster.root / "copy", ignore=shutil.ignore_patterns("BALLAST"))
        cluster.processes[1].send_signal(signal.SIGCONT)
        for tag in cluster.tags * 2:
            cluster.client(1).insist("SET", tag, 1)
        cluster.switch_off(*range(cluster.size))
        if not CONTROL:
            cluster.roll_back_volume(1, cluster.root / "copy")
        cluster.start(*range(cluster.size))
        time.sleep(1)
        eventually(25, cluster.stuck_shards, "after a power cut with one old disk")


judge(check)
