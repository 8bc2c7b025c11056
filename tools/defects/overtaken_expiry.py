"""A basket is a hash that lives for five seconds. Trades are adding to one of its fields when their
coordinator dies, together with the majority of their anchor. Well after the basket's time has passed,
a client puts a sword into it, in a field that no trade holds. Then the nodes come back. The write may
be refused, but if it is acknowledged it has made a new basket, and the sword must be there (promise 1).
Cause: the deletion of an overdue key is refused if an intent on that key is stuck. A write that can
share the key then ran on the old hash, and was deleted with it (core/shard/src/txn/job.rs).
The control kills no node."""

import itertools
import threading
import time

from rig import CONTROL, Cluster, Skipped, eventually, failed, judge, require, transient

LIFETIME = 5


def cast(cluster):
    """Two nodes to lose, a shard that goes with them, one that does not, and a node that survives."""
    places = {tag: cluster.locate(tag)[1:] for tag in cluster.tags}
    for pair in map(set, itertools.combinations(range(cluster.size), 2)):
        for lost, healthy in itertools.permutations(places, 2):
            (_, holders), (leader, others) = places[lost], places[healthy]
            if pair <= set(holders) and leader not in pair and not pair <= set(others):
                return sorted(pair), lost, healthy, leader
    raise Skipped("no two nodes hold the majority of only some shards")


def trade(client, lost, basket, stop):
    while not stop.is_set():
        name = f"{lost}{time.time_ns()}"
        client("TXN", name, "SET", name, "x" * 500, "HADD", basket, "apple", 1)


def put_sword_in_overdue_basket(cluster, basket):
    """Returns the reply and what the field holds in the end, or nothing if no trade was caught holding the basket."""
    cluster.settle()
    pair, lost, healthy, survivor = cast(cluster)
    client, stop, basket = cluster.client(survivor), threading.Event(), healthy + basket
    client.insist("HSET", basket, "apple", 1)
    client.insist("EXPIRE", basket, LIFETIME)
    traders = [threading.Thread(target=trade, args=(cluster.client(pair[0]), lost, basket, stop)) for _ in range(32)]
    for trader in traders:
        trader.start()
    time.sleep(0.5)
    if not CONTROL:
        cluster.stop(*pair)
    stop.set()
    time.sleep(LIFETIME + 2)
    is_held = transient(client("HLEN", basket))
    reply = client("HSET", basket, "sword", "+3")
    if not CONTROL:
        cluster.start(*pair)
    eventually(30, lambda: failed(client("HLEN", basket)) and "the basket is still held", "the nodes are back")
    time.sleep(1)
    return (reply, client.insist("HGET", basket, "sword")) if is_held or CONTROL else None


def check():
    with Cluster(size=5, shards=10, memory_mib=512) as cluster:
        seen = next(filter(None, (put_sword_in_overdue_basket(cluster, f"basket{n}") for n in range(6))), None)
        if not seen:
            raise Skipped("no trade was caught holding the basket")
        reply, sword = seen
        require(transient(reply) or sword == b"+3", f"HSET was answered {reply!r}, and the field holds {sword!r}")


judge(check)
