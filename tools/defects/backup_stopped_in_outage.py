"""A continuous backup is sent SIGTERM while its cluster is down, so it cannot make the last checkpoint that the signal
promises. It must not exit with 0, or a script would take it for complete. In the control the cluster is up."""

import signal

from backups import Backup
from rig import CONTROL, Cluster, judge, require


def check():
    with Cluster(size=1, memory_mib=256) as cluster:
        backup = Backup(cluster, "--follow", "--interval", "1h").await_snapshot()
        cluster.client().insist("TXN", "order-1", "SET", "sword", "ann")
        if not CONTROL:
            cluster.stop(0)
        cluster.stop(backup.output.name, how=signal.SIGTERM)
        status = backup.process.returncode
        require(status == (0 if CONTROL else 1), f"it exits with {status}, and says {backup.last_words()!r}")


judge(check)
