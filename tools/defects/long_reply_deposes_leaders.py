"""One script reads a list of 50,000 items, and then passes one string of 1 MB to RPUSH 250 times. It must be short
(docs/reference/scripts.md), and must cost no shard its leader. Instead the thread stands still
for over a second, and the node's shards hold elections. The control's list has 500 items.

Cause: as in long_reply_lifts_memory. The call's 250 MB are copied several times with no interrupt in between."""

import time

from rig import CONTROL, Cluster, judge, require

SCRIPT = """local items, text, copies = redis.call('LRANGE', KEYS[1], 0, -1), string.rep('x', 1e6), {}
for i = 1, 250 do copies[i] = text end
return redis.call('RPUSH', KEYS[2], unpack(copies))"""


def check():
    with Cluster(memory_mib=256) as cluster:
        client, counts = cluster.client(), []
        for _ in range(10):
            client.insist("RPUSH", "{a}list", *range(50 if CONTROL else 5000))
        for _ in range(2):
            time.sleep(20)
            before = cluster.elections()
            client("EVAL", SCRIPT, 2, "{a}list", "{a}out")
            time.sleep(2)
            counts.append(cluster.elections() - before)
        require(not all(counts), f"two EVALs on an idle cluster caused {counts} elections")


judge(check)
