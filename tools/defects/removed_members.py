"""One block adds 40,000 members to a new set, removes them again, and asks for the union of 40,000 copies
of the empty set. It needs rights to that one key. No node may end, and others must be served meanwhile.
Each listing passes over all that the request has removed (core/shard/src/mvcc/overlay.rs:271), but a
step's effort is judged by the members that are left (core/shard/src/eval/edit.rs:35). A turn of ten
seconds would make the watchdog end the node."""

import time

from bystander import unharmed
from rig import CONTROL, Cluster, judge

MEMBERS = range(400 if CONTROL else 40_000)


def check():
    with Cluster() as cluster, unharmed(cluster):
        block = [("SADD", "s", *MEMBERS), ("SREM", "s", *MEMBERS), ("SUNION", *["s"] * len(MEMBERS))]
        cluster.client().block(block)
        time.sleep(15)


judge(check)
