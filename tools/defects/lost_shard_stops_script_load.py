"""Two of five nodes die, and the shard of the hash tag {scripts} loses its majority. A script whose own shard has kept
its majority must still be loaded. The control kills only one node.

Cause: a store first asks for the library's latest generation, and all generations are kept under that hash tag."""

from __future__ import annotations

import hashlib

from rig import CONTROL, Cluster, brief, eventually, failed, judge


def check() -> None:
    with Cluster(size=5, shards=10, memory_mib=512) as cluster:
        cluster.settle()
        pair = cluster.locate("{scripts}")[2][:2]
        loader = next(node for node in range(5) if node not in pair)

        def survives(text: str) -> bool:
            return not set(pair) <= set(cluster.locate("{" + hashlib.sha1(text.encode()).hexdigest() + "}")[2])

        text = next(filter(survives, (f"return {n}" for n in range(100))))
        cluster.stop(*(pair[:1] if CONTROL else pair))

        def refusal() -> str | bool:
            reply = cluster.client(loader)("SCRIPT", "LOAD", text)
            return failed(reply) and f"SCRIPT LOAD gets {brief(reply)}"

        eventually(10, refusal, "the script's shard has its majority")


judge(check)
