"""A continuous backup runs while the cluster's three machines are replaced in the documented way: three
nodes are added, and the first three are decommissioned. Every shard serves throughout, so the backup must go on
(docs/operate/backup.md).
A backup that learns of other nodes only as it starts tries those for ever. With history off its leases lapse after five
minutes, and it can never be resumed. In the control one of the first nodes stays."""

import signal
import time

from backups import Backup, check_backup
from rig import CONTROL, Cluster, eventually, judge, require


def check():
    with Cluster(memory_mib=256) as cluster:
        backup = Backup(cluster, "--follow").await_snapshot()
        cluster.start(3, 4, 5)
        eventually(20, lambda: len(cluster.status()["nodes"]) < 6 and "too few nodes", "joining")
        for node in (0, 1) if CONTROL else (0, 1, 2):
            done = cluster.command("decommission", cluster.address(node), via=3)
            require(done.returncode == 0, f"decommission said {done.stdout.strip()}")
            cluster.processes[node].wait(30)
        eventually(20, lambda: cluster.unhealthy(3), "after the replacement")
        for number in range(100):
            cluster.client(3).insist("TXN", f"order-{number}", "SET", f"sword-{number}", "ann")
        time.sleep(30)
        state = "has exited" if backup.has_ended() else "still runs"
        cluster.stop(backup.output.name, how=signal.SIGTERM)
        seen = check_backup(backup.folder).stdout.strip().replace(str(backup.folder), "DIR")
        require(
            "100 keys" in seen,
            f"30 s after 100 commits on a healthy cluster the backup {state}. SIGTERM ends it with "
            f"status {backup.process.returncode}, and restore --check says {seen!r}",
        )


judge(check)
