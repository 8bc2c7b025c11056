"""A user is deleted. B and C are then put back to older copies of their disks and trusted while A is down, which
brings the user back. The cluster changes its map, but not its users, and A returns. The runbook says that the deletion
is lost only until then. But A took the cluster's whole map in place of its own, from the first peer that it spoke to,
so the planner had nothing to merge (journal/bugs/recovery/lost-map-replaced.md). The control rolls nothing back."""

import shutil
import signal
import time

from rig import CONTROL, Cluster, eventually, failed, judge

A, B, C = 0, 1, 2


def copy_two_disks(cluster):
    cluster.settle()
    cluster.stop(A, B, C, how=signal.SIGTERM)
    for node in (B, C):
        shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}")
    cluster.start(A, B, C)
    cluster.settle()


def trust_the_copies(cluster):
    """Stops every node, and leaves B and C serving."""
    cluster.stop(*cluster.processes, how=signal.SIGTERM)
    for node in () if CONTROL else (B, C):
        shutil.rmtree(cluster.dir(node))
        shutil.copytree(cluster.root / f"copy{node}", cluster.dir(node))
    cluster.start(B, C)
    time.sleep(3)
    for node in (B, C):
        cluster.command("trust-disk", via=node)
    eventually(20, lambda: cluster.stuck_shards(B), "with two trusted disks")


class Zoned(Cluster):
    """A node that restarts in another zone changes the map."""

    zone = None

    def flags(self, node):
        return super().flags(node) | ({"--zone": self.zone} if self.zone else {})


def check():
    with Zoned(memory_mib=256) as cluster:
        cluster.client().insist("ACL", "SETUSER", "leaver", "on", ">s3cret", "~*", "+@all")
        copy_two_disks(cluster)
        cluster.client().insist("ACL", "DELUSER", "leaver")
        trust_the_copies(cluster)
        for number in range(6):
            cluster.stop(C)
            cluster.zone = f"zone{number}"
            cluster.start(C)
            time.sleep(1.5)
        cluster.start(A)
        time.sleep(3)

        def complaint():
            served = sum(not failed(cluster.client(node)("AUTH", "leaver", "s3cret")) for node in (A, B, C))
            return served and f"the deleted user logs in on {served} of 3 nodes"

        eventually(15, complaint, "once the node that knew of the deletion had returned")


if __name__ == "__main__":
    judge(check)
