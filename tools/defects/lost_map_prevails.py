"""B and C go on from older copies of their disks, which are trusted, and a user is then deleted. C dies, and A returns
with a map that the cluster has lost, which has had more changes. The deleted user must stay deleted. But B could find
no planner, and took A's whole map for the newer one (journal/bugs/recovery/lost-map-replaced.md). The control rolls nothing
back."""

import time

from lost_map_replaced import A, B, C, copy_two_disks, trust_the_copies
from rig import Cluster, failed, judge, require


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.client().insist("ACL", "SETUSER", "leaver", "on", ">s3cret", "~*", "+@all")
        copy_two_disks(cluster)
        for number in range(20):
            cluster.client().insist("ACL", "SETUSER", f"newcomer{number}", "on")
        trust_the_copies(cluster)
        cluster.client(B).insist("ACL", "DELUSER", "leaver")
        cluster.stop(C)
        cluster.start(A)
        for _ in range(24):
            time.sleep(0.5)
            is_back = not failed(cluster.client(B)("AUTH", "leaver", "s3cret"))
            require(not is_back, "a user who was deleted after the trust logs in on the node that deleted them")


judge(check)
