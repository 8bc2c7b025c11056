"""Three nodes get over a power cut with one old disk, node 1's, as they should. The cluster is healthy and takes more writes, so
every disk is current. Later nodes 1 and 2 lose power. Node 1 boots first and is restarted once while it waits, and then node 2 boots.
All three run on their own latest disks, so every shard must serve, and no disk may be called old.

docs/runbook/node-that-waits.md: "Once the missing replica answers, the wait ends by itself". lost_writes.rs: "none of this delays a
plain restart".

Node 0 keeps the count that node 1 once lost, and tells it on each new link. That passed for a loss that was never made up for,
because node 1's last run had ended unverified. In the control no disk is ever rolled back."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, Broken, eventually, judge


def check():
    with Machines(memory_mib=256) as cluster:
        cluster.settle()
        cluster.processes[1].send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        shutil.copytree(cluster.dir(1), cluster.root / "copy", ignore=shutil.ignore_patterns("BALLAST"))
        cluster.processes[1].send_signal(signal.SIGCONT)
        for tag in cluster.tags * 2:
            cluster.client(1).insist("SET", tag, 1)
        cluster.switch_off(0, 1, 2)
        if not CONTROL:
            cluster.roll_back_volume(1, cluster.root / "copy")
        cluster.start(0, 1, 2)
        time.sleep(2)
        cluster.write_sample()

        cluster.switch_off(1, 2)
        cluster.start(1)
        time.sleep(3)
        cluster.stop(1, how=signal.SIGTERM)
        cluster.start(1)
        time.sleep(3)
        cluster.start(2)
        try:
            eventually(25, lambda: cluster.stuck_shards() or cluster.unserved(), "with every node on its latest disk")
        except Broken as seen:
            is_named = "KNOWN TO BE OLD" in cluster.status().get("verdict", "")
            raise Broken(f"{seen}{', and status calls a disk KNOWN TO BE OLD' * is_named}") from None


judge(check)
