"""Seven nodes have --memory 256MiB, and their peer links slow down to 2 Mbit/s. A backup through each keeps asking
for a page of a MiB, which cannot reach it in time. They may wait, but the node that leads the shard must stay within
its memory, and every backup must finish once the links are fast again.

Each link queued up to 64 MiB of pages (shell/server/src/peers/send_queue.rs). The control has one backup."""

import os
import socket
import time
from pathlib import Path

import slow_link
from backups import Backup
from bystander import peak_mib
from rig import CONTROL, Cluster, eventually, judge, require

MIB, MEMORY_MIB, NODES = 1 << 20, 256, 7


class SlowLinks(Cluster):
    def form(self):
        for port in map(self.peer_port, range(NODES)):
            slow_link.spawn(slow_link.proxy, socket.create_server(("127.0.0.1", port + 10)), port)
        super().form()

    def flags(self, node):
        return {**super().flags(node), "--peer-advertise": f"127.0.0.1:{self.peer_port(node) + 10}"}


def check():
    slow_link.BYTES_PER_SECOND = 1e9
    with SlowLinks(size=NODES, shards=1, memory_mib=MEMORY_MIB) as cluster:
        client = cluster.client(timeout=20)
        for number in range(8):
            client.insist("SET", f"save:{number}", os.urandom(MIB - 1000))
        cluster.settle()
        nodes = list(cluster.processes.values())
        for process in nodes:
            Path(f"/proc/{process.pid}/clear_refs").write_text("5")  # resets the peak
        slow_link.BYTES_PER_SECOND = 2e6 / 8
        backups = [Backup(cluster, via=node, folder=f"backup{node}") for node in range(1 if CONTROL else NODES)]
        time.sleep(30)
        peak = max(map(peak_mib, nodes))
        require(peak <= MEMORY_MIB * 1.1, f"a node with --memory {MEMORY_MIB}MiB grew to {peak} MiB")
        slow_link.BYTES_PER_SECOND = 1e9
        for backup in backups:
            eventually(30, lambda: "backed up" not in backup.said() and backup.last_words(), "backing up")


judge(check)
