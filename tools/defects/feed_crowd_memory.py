"""History is on, and the nodes have --memory 256MiB and four workers. One block writes 29 strings of 1 MiB, and
sixteen consumers of one node keep asking for it. They may be refused, but `--memory` is "the bound on resident
memory" (docs/reference/configuration.md), and a container that has the 10% more which that page asks for would be killed.

A node sends one large page at a time, but each worker fetched its own before anyone knew that it was large
(core/coordinator/src/tasks/history.rs). The control has one consumer."""

import os
import time
from pathlib import Path

from bystander import peak_mib
from rig import CONTROL, Cluster, Skipped, at_once, brief, failed, judge, require

MIB, MEMORY_MIB = 1 << 20, 256


class Workers(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--threads": 4}


def check():
    with Workers(shards=12, memory_mib=MEMORY_MIB) as cluster:
        client, tags = cluster.client(timeout=20), cluster.tags
        client.insist("SET", "template", os.urandom(MIB))
        client.insist("HISTORY", "ENABLE", 86400)
        cluster.settle()
        start = client.insist("CHANGES", "NOW")[0]
        block = [("SETRANGE", f"{tags[n % 2]}map:{n}", MIB - 1, "x") for n in range(15)]
        block += [("SET", f"{tags[2 + n]}save", os.urandom(MIB)) for n in range(7)]
        block += [("COPY", "template", f"copy:{n}") for n in range(7)]
        reply = client.block(block)
        if failed(reply):
            raise Skipped(f"the block got {brief(reply)}")
        time.sleep(3)
        node, end = cluster.processes[0], time.monotonic() + 10
        Path(f"/proc/{node.pid}/clear_refs").write_text("5")  # resets the peak

        def consume(_):
            consumer, cursor = cluster.client(0, 20), start
            while time.monotonic() < end:
                reply = consumer("CHANGES", "AFTER", cursor)
                if not failed(reply):
                    cursor = start if reply[1] else reply[0]

        at_once(consume, range(1 if CONTROL else 16))
        peak = peak_mib(node)
        require(peak <= MEMORY_MIB * 1.1, f"a node with --memory {MEMORY_MIB}MiB grew to {peak} MiB")


judge(check)
