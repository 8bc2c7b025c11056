"""B and C are put back to older copies of their disks while A is down, and the operator trusts those
disks, as the runbook allows. A then returns. It holds a newer shard map, since a user was added after
the copies were made. Writes that only A had may be lost, but the cluster must be able to delete a user
again, and that user must then be refused by every node.

B and C take A's map, which is newer than any that their own group has committed. The planner then takes
every report as a sign that it has been superseded (core/placement/src/planner.rs, record_report), and
no edit of the users is ever made on the table that it holds. So no user can be revoked again."""

import shutil
import signal
import time

from rig import CONTROL, Cluster, brief, eventually, failed, judge, require

A, B, C = 0, 1, 2


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.client().insist("ACL", "SETUSER", "leaver", "on", ">s3cret", "~*", "+@all")
        cluster.settle()
        cluster.stop(A, B, C, how=signal.SIGTERM)
        for node in (B, C):
            shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}")
        cluster.start(A, B, C)
        cluster.settle()
        if not CONTROL:
            cluster.client().insist("ACL", "SETUSER", "newcomer", "on")
        cluster.stop(A, B, C, how=signal.SIGTERM)
        for node in (B, C):
            shutil.rmtree(cluster.dir(node))
            shutil.copytree(cluster.root / f"copy{node}", cluster.dir(node))
        cluster.start(B, C)
        time.sleep(3)
        for node in (B, C):
            cluster.command("trust-disk", via=node)
        eventually(20, lambda: cluster.stuck_shards(B), "with two trusted disks")
        cluster.start(A)
        time.sleep(5)

        def complaint():
            reply = cluster.client(B)("ACL", "DELUSER", "leaver")
            return failed(reply) and f"ACL DELUSER answers {brief(reply)}"

        eventually(30, complaint, "once the node with the newer map had returned")
        time.sleep(3)
        served = sum(not failed(cluster.client(node)("AUTH", "leaver", "s3cret")) for node in (A, B, C))
        require(not served, f"a deleted user logs in on {served} of 3 nodes")


judge(check)
