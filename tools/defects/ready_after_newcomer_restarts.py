"""Machines are replaced in turn. One of six goes for good, and a new one starts at a new address. Its /ready rightly says
503. Balancing gives it some replicas, and then its process is restarted, as a start-up probe or a change of settings does.
Now it says 200, though nothing of the old machine's has been rebuilt. Every node is ready, so the next machine is removed,
and the shards that the two shared have lost their majority for good.

docs/operate/monitoring.md (P72, P111): an orchestrator "may stop the next one when every node's `/ready` says 200", and "A new
machine at a new address therefore becomes ready only when the replicas of the machine that it replaces have been rebuilt".

Cause: `is_newcomer` lasts for one run only (core/placement/src/status/readiness.rs). The control leaves out the restart."""

import signal
import time

from ready_before_copy import Probed
from rig import CONTROL, SetUpFailed, eventually, judge, require

OLD, NEW = 5, 6


def is_ready_within(cluster, seconds):
    deadline = time.monotonic() + seconds
    while any(map(cluster.unready, cluster.processes)):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def tag_held_by(cluster, node):
    for _ in range(100):
        for tag in cluster.tags:
            if node in cluster.locate(tag)[2]:
                return tag
        time.sleep(0.3)
    raise SetUpFailed(f"node {node} was given no replica")


def check():
    with Probed(size=6, shards=12, memory_mib=256) as cluster:
        cluster.settle()
        if not is_ready_within(cluster, 20):
            raise SetUpFailed("the first nodes are not ready")
        tag = tag_held_by(cluster, OLD)
        following = max(set(cluster.locate(tag)[2]) - {OLD})
        cluster.stop(OLD)
        cluster.start(NEW)
        tag_held_by(cluster, NEW)
        require(not is_ready_within(cluster, 15), "the new node was ready before any restart")
        if not CONTROL:
            cluster.stop(NEW, how=signal.SIGTERM)
            cluster.start(NEW)
        if not is_ready_within(cluster, 15):
            cluster.command("decommission", cluster.address(OLD))
            require(is_ready_within(cluster, 30), "the new node is not ready, although the old one has left")

        verdict = cluster.status().get("verdict")
        cluster.stop(following)
        eventually(15, cluster.stuck_shards, f"all were ready beside '{verdict}', and the next node was removed")


judge(check)
