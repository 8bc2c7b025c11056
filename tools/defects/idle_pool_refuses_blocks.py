"""Each of a pool's 1,200 connections sends one pipeline of 1,000 GETs, takes its replies, and then idles. Ten seconds
later the node has nothing to do, so it must run a block of 1,000 commands. In the control the pool has 120 connections.

It gets OVERLOADED if idle connections keep their buffers, which count against the clients' memory."""

import time

from growing import allow_files
from rig import CONTROL, Cluster, brief, failed, judge, require

POOL = 120 if CONTROL else 1200


def check():
    allow_files(POOL + 100)
    with Cluster(size=1, shards=2, memory_mib=256) as cluster:
        pool = [cluster.client() for _ in range(POOL)]
        for client in pool:
            client.pipeline([("GET", f"wallet:{n}") for n in range(1000)])
        time.sleep(10)
        client = cluster.client()
        for _ in range(10):
            if not failed(reply := client.block([("INCRBY", f"wallet:{n}", 5) for n in range(1000)])):
                return
            time.sleep(1)
        require(False, f"beside {POOL} idle connections, 10 tries of a block all got {brief(reply)}")


judge(check)
