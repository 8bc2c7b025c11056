"""History is on, and the nodes have --memory 256MiB. One DEL, within every limit, deletes 240 hashes of
1,000 fields with names of 200 bytes, and a trade follows. The feed must hold both (docs/guarantees.md,
promise 2), so a consumer must get past the first.
A line has a change for each deleted field, and only its old values could be left out. What remains is
too large for a reply, so each node closes the connection of every consumer that reaches it
(core/model/src/history.rs). The control deletes a tenth as many."""

import time

from backups import read_feed
from rig import CONTROL, Cluster, brief, failed, judge, require

PER_SHARD = 1 if CONTROL else 10


def check():
    with Cluster(shards=24, memory_mib=256) as cluster:
        client = cluster.client(timeout=20)
        keys = [f"{tag}bag:{n}" for tag in cluster.tags for n in range(PER_SHARD)]
        for key in keys:
            client.insist("HSET", key, *[it for n in range(1000) for it in (f"{n:0200}", 1)])
        client.insist("HISTORY", "ENABLE", 86400)
        start = client.insist("CHANGES", "NOW")[0]
        client.insist("DEL", *keys)
        client.insist("TXN", "trade", "ADD", "wallet", 1)
        for node in 2 * list(range(3)):
            lines, _ = read_feed(cluster.client(node, 20), "AFTER", start)
            if not failed(lines):
                return require(lines[-1]["id"] == "trade", "the feed lacks the trade")
            time.sleep(1)
        require(False, f"six tries, through three nodes, to read past a DEL got {brief(lines)}")


judge(check)
