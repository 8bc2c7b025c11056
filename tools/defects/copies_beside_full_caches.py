"""A node of 256 MiB with two threads has had 200 MB written and read, so its caches are full. Four connections then each send
16,000 copies of one small TXN with ASYNC, as in replies_to_copies.py, and are a second late to read. It reads a value of 60 KB.
The disk is healthy. The node must stay within its --memory. The control's value has 10 bytes.

P41; docs/guarantees.md and docs/reference/configuration.md: a node of 256 MiB, with two threads, stays within --memory.

journal/bugs/memory/copies-beside-full-caches.md has the cause."""

import os
import time
from typing import Any

from crowd import MEMORY_MIB, require_within_memory, widened
from rig import CONTROL, Cluster, at_once, judge


class TwoThreads(Cluster):
    def flags(self, node: int) -> dict[str, Any]:
        return {**super().flags(node), "--threads": 2}


def check(are_copies: bool = True) -> None:
    with TwoThreads(memory_mib=MEMORY_MIB) as cluster:
        cluster.settle()
        loader = cluster.client()
        for batch in range(200):
            loader.pipeline([("SET", f"f{batch}.{n}", os.urandom(1000)) for n in range(1000)])
            loader.pipeline([("GET", f"f{batch // 2}.{n}") for n in range(1000)])
        loader.insist("SET", "value", "v" * (10 if CONTROL else 60_000))
        require_within_memory(cluster, "the load")

        def send(client: Any) -> None:
            prefix = os.urandom(8).hex()
            ids = [prefix if are_copies else f"{prefix}{n}" for n in range(16_000)]
            client.send([("ASYNC", n, "TXN", id, "GET", "value", "ADD", id, 1) for n, id in enumerate(ids)])
            time.sleep(1)
            for _ in range(16_000):
                client.receive()

        for _ in range(3):
            at_once(send, widened(cluster, 4))
        require_within_memory(cluster, "copies of a TXN" if are_copies else "TXNs with large replies")


if __name__ == "__main__":
    judge(check)
