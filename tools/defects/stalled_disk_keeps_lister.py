"""The node with the lowest cluster-mode address has a disk whose syncs hang, and goes on serving. Two nodes join, and
later one with a still lower address. Twenty seconds on, only one node may count the keys, and so a sum over all nodes must
be right. In the control the disk hangs only after all have joined.

docs/clients.md: only the node whose address sorts lowest answers DBSIZE. The known exception is a change of that address
between a client's two questions, and here it changed long before.

Cause: that of stalled_disk_freezes_routes. `other_lister` (core/node/src/client_routes.rs) follows only the published
map, though the publisher now takes its members from one that is not saved."""

import time

from rig import CONTROL, eventually, failed, judge, require
from sick_disk import SICK, SickDisk, grow


def offset(node):
    return {7: 30, SICK: 31}.get(node, 32 + node)


class ClusterMode(SickDisk):
    def flags(self, node):
        return super().flags(node) | {"--cluster-listen": f"127.0.0.1:{self.port + offset(node)}"}


def check():
    with ClusterMode(size=5, shards=10, memory_mib=256) as cluster:
        cluster.settle()
        if not CONTROL:
            cluster.hang()
        grow(cluster)
        cluster.start(7)
        eventually(20, lambda: failed(cluster.client(7)("GET", "any")) and "no reply", "joining")
        time.sleep(3)
        if CONTROL:
            cluster.hang()
        time.sleep(20)
        keys = cluster.client().insist("DBSIZE")
        replies = {node: cluster.client(offset(node))("DBSIZE") for node in range(8)}
        counts = {node: reply for node, reply in replies.items() if not failed(reply)}
        require(len(counts) < 2, f"of {keys} keys, these nodes each counted all: {counts}")


judge(check)
