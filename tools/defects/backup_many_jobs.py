"""A node with --memory 256MiB leads 64 shards, and each has a transaction of 7 MiB while a continuous backup with
--jobs 64 is paused. When the backup goes on, the node must stay within its memory.

Only its number of jobs limited how many pages a backup fetched at once, and the node did not count them
(core/coordinator/src/tasks/broadcast.rs). The control has the default of four jobs."""

import os
import signal
import time
from pathlib import Path

from backups import Backup
from bystander import peak_mib
from rig import CONTROL, Cluster, Skipped, brief, failed, judge, require

MIB, MEMORY_MIB, SHARDS = 1 << 20, 256, 64


class Workers(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--threads": 4}


def check():
    with Workers(size=1, shards=SHARDS, memory_mib=MEMORY_MIB) as cluster:
        client, node = cluster.client(timeout=20), cluster.processes[0]
        backup = Backup(cluster, "--follow", "--jobs", str(4 if CONTROL else SHARDS)).await_snapshot()
        backup.process.send_signal(signal.SIGSTOP)
        for tag in cluster.tags:
            reply = client.block([("SET", f"{tag}{n}", os.urandom(MIB)) for n in range(7)])
            if failed(reply):
                raise Skipped(f"a block got {brief(reply)}")
            time.sleep(0.15)
        time.sleep(2)
        Path(f"/proc/{node.pid}/clear_refs").write_text("5")  # resets the peak
        backup.process.send_signal(signal.SIGCONT)
        time.sleep(12)
        peak = peak_mib(node)
        require(peak <= MEMORY_MIB * 1.1, f"a node with --memory {MEMORY_MIB}MiB grew to {peak} MiB")


judge(check)
