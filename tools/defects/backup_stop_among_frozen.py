"""All five nodes freeze under a continuous backup, which then gets SIGTERM. It must soon end with status 1, and say what it
has. The cause was that it looked at the time only after a request had tried every node, for five seconds each.
In the control the nodes run, and the status is 0."""

import signal
import time

from backups import Backup
from rig import CONTROL, Cluster, eventually, judge, require


def check() -> None:
    with Cluster(size=5, shards=2, memory_mib=256) as cluster:
        cluster.settle()
        backup = Backup(cluster, "--follow").await_snapshot()
        for node in () if CONTROL else range(5):
            cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(2)
        backup.process.terminate()
        eventually(20, lambda: not backup.has_ended() and "the backup still runs", "after SIGTERM")
        status = backup.process.returncode
        is_right = status == 0 if CONTROL else status == 1 and "last checkpoint" in backup.said()
        require(is_right, f"the backup ended with {status}, and said {backup.last_words()!r}")


judge(check)
