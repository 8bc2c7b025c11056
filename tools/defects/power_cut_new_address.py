"""All three machines lose power, and all come back with their disks, but one has been given a new address. Every shard
must serve, since docs/guarantees.md says "After a power cut, the cluster recovers by itself when all its nodes are
back". They wait for `trust-disk`, because this looks like a move of two nodes of which one has kept its address
(journal/bugs/old-disks/power-cut-new-address.md). In the control no address changes."""

import time

from power_cut_bad_disk import Machines
from rig import CONTROL, eventually, judge


class Renumbered(Machines):
    shift = 0

    def peer_port(self, node):
        return super().peer_port(node) + self.shift * (node == 2)


def check():
    with Renumbered(memory_mib=256) as cluster:
        cluster.write_sample()
        cluster.switch_off(0, 1, 2)
        cluster.shift = 0 if CONTROL else 5
        cluster.start(0, 1, 2)
        time.sleep(1)
        eventually(20, lambda: cluster.stuck_shards() or cluster.unserved(), "with all 3 nodes back")


judge(check)
