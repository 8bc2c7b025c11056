"""A node has just closed its cluster-mode port for being cut off. A caller on one of its connections begins a MULTI
block, and sends the rest two and a half seconds later, when the cut has ended. Its client sends a command again if
the connection was lost. The block must take effect whole or not at all. The control sends the rest at once."""

import time

from overtaken_redirect import RoutingCluster, cut_off_first_node, is_error, mend
from rig import CONTROL, Client, judge, require


def check():
    with RoutingCluster(memory_mib=512) as cluster:
        cluster.settle()
        tag = next(tag for tag in cluster.tags if cluster.locate(tag)[1] != 0)
        ann, bob = tag + "ann", tag + "bob"
        client = Client(cluster.cluster_port(0))
        client.insist("SET", ann, "sword")
        cut_off_first_node(cluster)
        client.port = cluster.cluster_port(1)

        for command in [("MULTI",), ("DEL", ann), ("SET", bob, "sword"), ("EXEC",)]:
            if command[0] == "SET":
                time.sleep(0 if CONTROL else 2.5)
                mend(cluster)
                cluster.settle()
            if is_error(client(*command), "NOREPLY"):
                client(*command)
        swords = cluster.client(1).insist("MGET", ann, bob)
        require(swords.count(b"sword") == 1, f"half of a block took effect, and left {swords}")


judge(check)
