"""A shard is on A, B and C, and then D takes C's place. B and C are put back to copies of their disks from before that,
are trusted while the others are down, acknowledge a key, and stop. A and D return. They must not serve an earlier value
of that key. But they are a majority, and nothing tells them of the trust (journal/bugs/old-disks/two-majorities.md).
The control moves nothing and rolls nothing back."""

import time

from rig import Cluster, brief, failed, judge, require
from trusted_after_move import SIZE, write_in_both_histories


def check():
    with Cluster(size=SIZE, memory_mib=256) as cluster:
        key, a, _, _ = write_in_both_histories(cluster)
        for _ in range(5):
            time.sleep(1)
            reply = cluster.client(a)("GET", key)
            require(failed(reply) or reply == b"after", f"a key that was set after the trust reads {brief(reply)}")


judge(check)
