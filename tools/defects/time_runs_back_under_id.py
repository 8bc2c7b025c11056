"""Many clients stamp one list with `TIME`, each by a TXN whose ID may be on any shard, with or without an add on
another. The script runs at its leader, as the anchor or as a participant. The stamps must be in order."""

import uuid
from itertools import pairwise

from rig import CONTROL, Cluster, at_once, judge, require

STAMP = "local time = redis.call('TIME') redis.call('RPUSH', KEYS[1], time[1] * 1000000 + time[2])"


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        stamps, fees = cluster.tags[0] + "stamps", cluster.tags[1] + "fees"

        def stamp(server):
            client = cluster.client(server % cluster.size)
            for n in range(100):
                client.insist("TXN", str(uuid.uuid4()), "EVAL", STAMP, 1, stamps, 0, *("ADD", fees, 1) * (n % 2))

        at_once(stamp, range(1 if CONTROL else 24))
        times = [int(it) for it in cluster.client().insist("LRANGE", stamps, 0, -1)]
        back = sum(later < earlier for earlier, later in pairwise(times))
        require(not back, f"in {len(times)} stamps the time ran back {back} times")


judge(check)
