"""The node with the lowest cluster-mode address has a disk whose syncs hang, and goes on serving. A user is added, which
that node must save before it publishes another map. Then a node with a still lower address joins. As soon as that one
counts the keys, no other may. In the control no disk hangs.

Cause: `other_lister` (core/node/src/client_routes.rs) followed only the published map."""

from listings import ClusterMode
from rig import CONTROL, eventually, failed, judge
from sick_disk import SICK, SickDisk

NEW = 5
# A node hears of the join in the answer to its next report, and makes two of those a second.
REPORT_AND_SLACK = 3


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
        cluster.add_user()
        cluster.start(NEW)
        newcomer = cluster.client(cluster.mode_port(NEW) - cluster.port)
        eventually(40, lambda: failed(newcomer("DBSIZE")) and "it does not count", "joining")
        eventually(REPORT_AND_SLACK, lambda: wrong_listers(cluster, NEW), "once the newcomer counts")


judge(check)
