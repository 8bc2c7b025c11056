"""A node with --memory 256MiB, two threads and twelve shards has 1,200 sets of 58 members, whose keys have 4 KiB. One
DEL removes them all. The node must stay within its memory, or refuse. Each member's row repeats its key, so every shard
has 23 MiB of rows to delete at the same moment (journal/bugs/memory/long-keys-in-rows.md). The control's keys are short."""

import time
from pathlib import Path

from bystander import peak_mib
from rig import CONTROL, Cluster, judge, require, transient

MEMORY_MIB = 256


class Workers(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--threads": 2}


def check():
    with Workers(size=1, shards=12, memory_mib=MEMORY_MIB) as cluster:
        client, node = cluster.client(timeout=20), cluster.processes[0]
        keys = [f"{tag}{n}".ljust(0 if CONTROL else 4096, "k") for tag in cluster.tags for n in range(100)]
        for key in keys:
            client.insist("SADD", key, *range(58))
        time.sleep(3)
        Path(f"/proc/{node.pid}/clear_refs").write_text("5")  # resets the peak
        deadline = time.monotonic() + 30
        while transient(client("DEL", *keys)) and time.monotonic() < deadline:
            time.sleep(0.5)
        time.sleep(3)
        peak = peak_mib(node)
        require(peak <= MEMORY_MIB * 1.1, f"a node with --memory {MEMORY_MIB}MiB grew to {peak} MiB")


if __name__ == "__main__":
    judge(check)
