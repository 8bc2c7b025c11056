"""Forty scripts that are slow to compile are loaded, which is more than a worker keeps compiled. One block, and then one TXN,
calls each of them many times by its SHA. Each request must be answered within seconds, even if with a refusal, and the node must
live (SECURITY.md). A node that compiles them all in one turn is ended by its watchdog, and one that spreads them over turns with
no deadline never answers the TXN. The control calls one of them."""

from rig import CONTROL, Cluster, brief, judge, require
from txn_of_scripts_ends_node import SCRIPT


def check() -> None:
    with Cluster(size=1, shards=2) as cluster:
        client = cluster.client(timeout=30)
        shas = [
            client.insist("SCRIPT", "LOAD", f"if false then {SCRIPT} end --{n}") for n in range(1 if CONTROL else 40)
        ]
        block = client.block([("EVALSHA", sha, 1, "jobs") for sha in shas * 200])
        txn = client("TXN", "order-1", *[word for sha in shas * 20 for word in ("EVALSHA", sha, 1, "jobs", 0)])
        require(cluster.processes[0].poll() is None, "the node ended")
        require("NOREPLY" not in (brief(block), brief(txn)), f"the block got {brief(block)}, and the TXN {brief(txn)}")


judge(check)
