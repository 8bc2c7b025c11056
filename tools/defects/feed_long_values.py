"""History is on, and the nodes have --memory 256MiB. One block, within every limit, pads 15 strings to
1 MiB, writes 7 more and copies 7, and a trade follows. The feed must hold both (docs/guarantees.md,
promise 2), so a consumer must get past the first.
A line is one reply, and has the whole of each new value. This one takes 39 MiB, so each node closes the
connection of every consumer that reaches it (core/redis/src/commands/history.rs). Nothing refuses a
write for the length of its line. The control pads only one string."""

import os
import time

from backups import read_feed
from rig import CONTROL, Cluster, brief, failed, judge, require

MIB, PADDED = 1 << 20, 1 if CONTROL else 15


def check():
    with Cluster(shards=12, memory_mib=256) as cluster:
        client, tags = cluster.client(timeout=20), cluster.tags
        client.insist("SET", "template", os.urandom(MIB))
        client.insist("HISTORY", "ENABLE", 86400)
        cluster.settle()
        start = client.insist("CHANGES", "NOW")[0]
        block = [("SETRANGE", f"{tags[n % 2]}map:{n}", MIB - 1, "x") for n in range(PADDED)]
        block += [("SET", f"{tags[2 + n]}save", os.urandom(MIB)) for n in range(7)]
        block += [("COPY", "template", f"copy:{n}") for n in range(7)]
        reply = client.block(block)
        require(not failed(reply) or reply.code == "EXECABORT", f"the block got {brief(reply)}")
        client.insist("TXN", "trade", "ADD", "wallet", 1)
        for node in 2 * list(range(3)):
            lines, _ = read_feed(cluster.client(node, 20), "AFTER", start)
            if not failed(lines):
                return require(lines[-1]["id"] == "trade", "the feed lacks the trade")
            time.sleep(1)
        require(False, f"six tries, through three nodes, to read past a block got {brief(lines)}")


judge(check)
