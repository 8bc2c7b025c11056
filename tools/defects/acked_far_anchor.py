"""Five nodes are 50 ms apart. A trade's ID and its payee are on one shard, and most of what it writes is
on another. It is answered `committed`, and just then two nodes die: its coordinator, and the leader of the
ID's shard. That shard keeps its majority, and the other loses it. By P101 of tools/PROMISES.md, the payee's
wallet must be readable. It was not, until one of the two was back.

The anchor is the shard that would have most to log, and need not be the ID's (`choose_anchor` in
core/coordinator/src/tasks/write/lock_order.rs). Only it and the coordinator knew the outcome when the client was answered.
The control puts the large value beside the ID, which makes that shard the anchor."""

import itertools
import time

from far_links import FarCluster
from rig import CONTROL, Skipped, brief, eventually, failed, judge, require


def cast(cluster):
    """A shard that goes with two nodes, one that does not, and their leaders, which are those two."""
    places = {tag: cluster.locate(tag)[1:] for tag in cluster.tags}
    for lost, healthy in itertools.permutations(places, 2):
        (first, holders), (second, others) = places[lost], places[healthy]
        if second in holders and first not in others:
            return lost, healthy, first, second
    raise Skipped("no two leaders hold the majority of only one of their shards")


def check():
    with FarCluster(size=5, shards=15, memory_mib=512) as cluster:
        cluster.settle()
        lost, healthy, coordinator, leader = cast(cluster)
        survivor = min(set(range(cluster.size)) - {coordinator, leader})
        cluster.delay = 0.05
        client, payee, letter = cluster.client(coordinator), healthy + "wallet", (healthy if CONTROL else lost) + "letter"
        client.insist("MSET", lost + "wallet", 100, payee, 100)
        time.sleep(2)

        reply = client("TXN", healthy + "trade", "ADD", lost + "wallet", -30, "ADD", payee, 30, "SET", letter, "x" * 4000)
        cluster.kill(leader, coordinator)
        require(not failed(reply) and reply[0] == b"committed", f"the trade got {brief(reply)}")
        time.sleep(5)
        client = cluster.client(survivor)
        client.insist("SET", healthy + "other", 1)

        def unreadable():
            if failed(balance := client("GET", payee)):
                return f"the payee's wallet, on the ID's healthy shard, is {balance.code}"
            require(balance == b"130", f"the payee has {balance}")

        eventually(10, unreadable, "the trade was acknowledged")


judge(check)
