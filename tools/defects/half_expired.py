"""One block gives two keys on different shards the same time. No MGET may see only one."""

import time

from rig import Cluster, judge, require


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        client, parted = cluster.client(0), 0
        for n in range(100):
            keys = [cluster.tags[n % 6] + f"a{n}", cluster.tags[(n + 1) % 6] + f"b{n}"]
            when = int(time.time() * 1000) + 100
            client.block([("SET", key, 1, "PXAT", when) for key in keys])
            seen = set()
            for _ in range(100000):
                seen.add(gone := client.insist("MGET", *keys).count(None))
                if gone == 2:
                    break
            parted += 1 in seen
        require(not parted, f"an MGET saw one key without the other for {parted} of 100 pairs")


judge(check)
