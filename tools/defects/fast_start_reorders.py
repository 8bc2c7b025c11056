"""One client sets key A and waits for OK, and only then does another set key B. An MGET that overlaps
both must not show B's new value with A's old one. A node that holds A's shard has just restarted with
a wall clock that is an hour fast, and A's leader has followed its hybrid clock. B's leader, whose
incoming traffic is late just then, has not, and stamps the later write with the earlier timestamp.
Shards that exchange no message can order their commits only by their clocks, so this needs a
timestamp oracle, or a wait at every commit for a bound on skew. The control restarts with a right clock."""

import itertools
import time

from far_links import FarCluster
from rig import CONTROL, Skipped, judge, require
from wrong_clock import ClockCluster


class Both(FarCluster, ClockCluster):
    pass


def cast(cluster):
    """A shard with a replica on node 0 and its leader, and a shard whose leader has no part in that."""
    places = {tag: cluster.locate(tag)[1:] for tag in cluster.tags}
    for first, second in itertools.permutations(places, 2):
        (leader, holders), (late, _) = places[first], places[second]
        if 0 in holders and leader != 0 and late not in holders:
            return first + "cause", second + "effect", leader, late
    raise Skipped("no two shards are placed so")


def check():
    with Both(size=5, shards=10, memory_mib=512) as cluster:
        a, b, leader, late = cast(cluster)
        reader, first, second = cluster.client(leader), cluster.client(leader), cluster.client(late)
        first.insist("MSET", a, "old", b, "old")
        cluster.stop(0)
        cluster.set_clock(0 if CONTROL else 3600)
        time.sleep(2)
        second.insist("GET", b)
        reader.insist("MGET", a, b)
        ports = cluster.ports_of(late)

        cluster.held |= ports
        cluster.start(0)
        time.sleep(0.15)
        reader.send([("MGET", a, b)])
        time.sleep(0.01)
        require(first("SET", a, "new") == "OK", "the first write failed")
        second.send([("SET", b, "new")])
        time.sleep(0.02)
        cluster.held.clear()
        second.receive()
        seen = reader.receive()
        require(seen != [b"old", b"new"], "an MGET shows a write without one that was acknowledged before it began")


judge(check)
