"""Seven nodes have --memory 256MiB, and their peer links slow down to 8 Mbit/s. A consumer on each keeps asking
for a transaction of 7 MiB, which cannot reach it in time. They may be refused, but the node that leads the shard
must stay within its memory.

Each link queued up to 64 MiB of answers (shell/server/src/peers/send_queue.rs). The control has one consumer."""

import os
import socket
import time
from pathlib import Path

import slow_link
from bystander import peak_mib
from rig import CONTROL, Cluster, Skipped, at_once, brief, failed, judge, require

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
        client.insist("HISTORY", "ENABLE", 86400)
        cluster.settle()
        cursor = client.insist("CHANGES", "NOW")[0]
        reply = client.block([("SET", f"save:{n}", os.urandom(MIB)) for n in range(7)])
        if failed(reply):
            raise Skipped(f"the block got {brief(reply)}")
        time.sleep(2)
        while not (page := client.insist("CHANGES", "AFTER", cursor))[1]:
            cursor = page[0]
        for process in cluster.processes.values():
            Path(f"/proc/{process.pid}/clear_refs").write_text("5")  # resets the peak
        slow_link.BYTES_PER_SECOND, end = 8e6 / 8, time.monotonic() + 25

        def consume(node):
            consumer = cluster.client(node, 20)
            while time.monotonic() < end:
                consumer("CHANGES", "AFTER", cursor)
                time.sleep(0.05)

        at_once(consume, range(1 if CONTROL else NODES))
        peak = max(map(peak_mib, cluster.processes.values()))
        require(peak <= MEMORY_MIB * 1.1, f"a node with --memory {MEMORY_MIB}MiB grew to {peak} MiB")


judge(check)
