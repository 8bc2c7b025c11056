"""A continuous backup is killed. A node's metrics must give its age, which is small while it runs and then rises,
so that an alert can fire. In the control the backup goes on, and its age stays small."""

import json
import re
import time
from urllib.request import urlopen

from backups import Backup
from rig import CONTROL, Cluster, eventually, judge, require


class Scraped(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--http": f"127.0.0.1:{self.port + 20}"}

    def age_of(self, backup):
        name = json.loads((backup.folder / "manifest.json").read_text())["backup"]["id"]
        text = urlopen(f"http://127.0.0.1:{self.port + 20}/metrics").read().decode()
        found = re.search(rf'^tallyport_backup_age_seconds{{backup="{name}"}} (\S+)$', text, re.MULTILINE)
        return float(found[1]) if found else None


def check():
    with Scraped(size=1, memory_mib=256) as cluster:
        backup = Backup(cluster, "--follow").await_snapshot()
        time.sleep(6)
        eventually(20, lambda: (cluster.age_of(backup) or 99) > 4 and "no recent checkpoint", "while it runs")
        if not CONTROL:
            cluster.stop(backup.output.name)
        time.sleep(6)
        age = cluster.age_of(backup)
        require(age is not None and (age >= 6) != CONTROL, f"six seconds later its age is {age}")


judge(check)
