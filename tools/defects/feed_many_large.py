"""History is on, and a node with --memory 256MiB leads 32 shards. Each has had a transaction of 7 MiB, and a
single consumer then reads the feed. The node must stay within its memory, and the consumer must get them all.

Each page made every shard load its next record at the same moment (shell/storage/src/lib.rs). The control
has no consumer."""

import os
import time
from pathlib import Path

from bystander import peak_mib
from rig import CONTROL, Cluster, Skipped, brief, failed, judge, require

MIB, MEMORY_MIB = 1 << 20, 256


class Workers(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--threads": 4}


def check():
    with Workers(size=1, shards=32, memory_mib=MEMORY_MIB) as cluster:
        client, node = cluster.client(timeout=20), cluster.processes[0]
        client.insist("HISTORY", "ENABLE", 86400)
        cursor = client.insist("CHANGES", "NOW")[0]
        for tag in cluster.tags:
            reply = client.block([("SET", f"{tag}{n}", os.urandom(MIB)) for n in range(7)])
            if failed(reply):
                raise Skipped(f"a block got {brief(reply)}")
            time.sleep(0.25)
        time.sleep(3)
        Path(f"/proc/{node.pid}/clear_refs").write_text("5")  # resets the peak
        left = 0 if CONTROL else len(cluster.tags)
        while left:
            cursor, lines, _ = client.insist("CHANGES", "AFTER", cursor)
            left -= len(lines)
        peak = peak_mib(node)
        require(peak <= MEMORY_MIB * 1.1, f"a node with --memory {MEMORY_MIB}MiB grew to {peak} MiB")


judge(check)
