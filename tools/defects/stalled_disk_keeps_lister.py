"""The node with the lowest cluster-mode address has a disk whose syncs hang, and goes on serving. A user is added, which
that node must save before it publishes another map. Then a node with a still lower address joins. Soon only that one may
count the keys. In the control no disk hangs.

Cause: `other_lister` (core/node/src/client_routes.rs) followed only the published map."""

from listings import ClusterMode
from rig import CONTROL, eventually, failed, judge
from sick_disk import SICK, SickDisk

NEW = 5


class SickLister(ClusterMode, SickDisk):
    def mode_port(self, node):
        return super().mode_port(NEW - node)


def wrong_listers(cluster, lowest):
    replies = {node: cluster.client(cluster.mode_port(node) - cluster.port)("DBSIZE") for node in range(lowest + 1)}
    others_refuse = all("all-keys" in str(replies[node]) for node in range(lowest))
    counts = {node: reply for node, reply in replies.items() if not failed(reply)}
    return (lowest not in counts or not others_refuse) and f"these nodes count all keys: {counts}"


def check():
    with SickLister(size=5, shards=10, memory_mib=256) as cluster:
        cluster.settle()
        cluster.store_keys()
        eventually(20, lambda: wrong_listers(cluster, SICK), "at first")
        if not CONTROL:
            cluster.hang()
        cluster.client().insist("ACL", "SETUSER", "guest", "on", ">s3cret")
        cluster.start(NEW)
        eventually(40, lambda: wrong_listers(cluster, NEW), "after the join")


judge(check)
