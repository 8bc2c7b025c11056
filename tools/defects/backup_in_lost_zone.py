"""A continuous backup runs, and one of three zones is lost. That zone has the lowest addresses, as when each zone has a
subnet. Every shard keeps serving, so the backup must go on (docs/operate/backup.md).
A backup that knows only --host and the first few other nodes in order of address makes no further checkpoint, and SIGTERM
must not then end it with status 0. In the control another zone is lost."""

import signal
import time

from backups import Backup, check_backup
from rig import CONTROL, Cluster, eventually, judge, require

ZONES = "aaaaabbcc"


class Zoned(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--zone": ZONES[node]}


def check():
    with Zoned(size=len(ZONES), memory_mib=256) as cluster:
        backup = Backup(cluster, "--follow").await_snapshot()
        cluster.stop(*[node for node, zone in enumerate(ZONES) if zone == ("b" if CONTROL else "a")])
        eventually(10, lambda: cluster.stuck_shards(8), "without one zone")
        for number in range(100):
            cluster.client(8).insist("TXN", f"order-{number}", "SET", f"sword-{number}", "ann")
        time.sleep(30)
        state = "has exited" if backup.has_ended() else "still runs"
        cluster.stop(backup.output.name, how=signal.SIGTERM)
        seen = check_backup(backup.folder).stdout.splitlines()[0].replace(str(backup.folder), "DIR")
        require(
            "100 outcomes" in seen,
            f"30 s after 100 commits the backup {state}. SIGTERM ends it with status "
            f"{backup.process.returncode}, and restore --check says {seen!r}",
        )


judge(check)
