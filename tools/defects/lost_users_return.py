"""As in newer_map_returns, but a user is deleted after the trust and before A returns, and A's table of users has had
more changes than the cluster's. That user must never be served again. Nodes compare tables by their editions, so A's
passed for the later one until the planner had merged A's map (journal/bugs/access/lost-users-return.md). This is a race."""

import shutil
import signal
import time

from rig import CONTROL, Cluster, at_once, eventually, failed, judge, require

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
        for number in range(0 if CONTROL else 5):
            cluster.client().insist("ACL", "SETUSER", f"newcomer{number}", "on")
        cluster.stop(A, B, C, how=signal.SIGTERM)
        for node in (B, C):
            shutil.rmtree(cluster.dir(node))
            shutil.copytree(cluster.root / f"copy{node}", cluster.dir(node))
        cluster.start(B, C)
        time.sleep(3)
        for node in (B, C):
            cluster.command("trust-disk", via=node)
        eventually(20, lambda: cluster.stuck_shards(B), "with two trusted disks")
        cluster.client(B).insist("ACL", "DELUSER", "leaver")
        cluster.start(A)

        def watch(node):
            deadline = time.monotonic() + 6
            while time.monotonic() < deadline:
                client = cluster.client(node)
                if not failed(client("AUTH", "leaver", "s3cret")) and not failed(client("GET", "key")):
                    return True
                time.sleep(0.02)

        served = sum(map(bool, at_once(watch, (A, B, C))))
        require(not served, f"a user who was deleted after the trust was served by {served} of 3 nodes")


judge(check)
