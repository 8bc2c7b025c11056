"""A shard is on A, B and C, and then D takes C's place. B and C are put back to copies of their disks from before that,
while A and D are down. An operator ends the wait, the shard acknowledges a key, and B and C stop. A and D return. They
must not serve an earlier value of that key, though they are a majority of the shard as they know it
(journal/bugs/old-disks/two-majorities.md). They are told so, and keep their files. The control rolls nothing back."""

import time

from rig import Cluster, brief, eventually, failed, judge, require
from trusted_after_move import SIZE, end_the_wait, roll_back_a_shard_that_has_moved


def check():
    with Cluster(size=SIZE, memory_mib=256) as cluster:
        key, a, b, c, d = roll_back_a_shard_that_has_moved(cluster)
        others = set(range(SIZE)) - {a, b, c, d}
        cluster.start(b, c, *others)
        end_the_wait(cluster, key, via=b, trusted=[b], lost=[a, d])
        time.sleep(1)
        cluster.stop(b, c)
        cluster.start(a, d)
        for _ in range(5):
            time.sleep(1)
            for node in (a, d, *others):
                reply = cluster.client(node)("GET", key)
                require(failed(reply) or reply == b"after", f"a key that was set after the wait reads {brief(reply)}")
        for node in (a, d):
            require("declared this node lost" in cluster.log(node), "a node that was left out is not told so")
        cluster.start(b)
        eventually(20, lambda: cluster.client(b)("GET", key) != b"after" and "the key is gone", "with B back")


judge(check)
