"""Machines are replaced in turn, each as soon as every node's /ready says 200."""

from __future__ import annotations

import time
from collections.abc import Callable

from ready_before_copy import Probed
from rig import SetUpFailed, eventually, require

OLD, NEW = 5, 6


def is_ready_within(cluster: Probed, seconds: int) -> bool:
    deadline = time.monotonic() + seconds
    while any(map(cluster.unready, cluster.processes)):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def tag_held_by(cluster: Probed, node: int) -> str:
    for _ in range(100):
        for tag in cluster.tags:
            if node in cluster.locate(tag)[2]:
                return tag
        time.sleep(0.3)
    raise SetUpFailed(f"node {node} was given no replica")


def replace_two(meanwhile: Callable[[Probed, str], None]) -> None:
    """`meanwhile` is called once the new node has a replica, with a hash tag of that shard."""
    with Probed(size=6, shards=12, memory_mib=256) as cluster:
        cluster.settle()
        if not is_ready_within(cluster, 20):
            raise SetUpFailed("the first nodes are not ready")
        tag = tag_held_by(cluster, OLD)
        following = max(set(cluster.locate(tag)[2]) - {OLD})
        cluster.stop(OLD)
        cluster.start(NEW)
        meanwhile(cluster, tag_held_by(cluster, NEW))
        if not is_ready_within(cluster, 15):
            cluster.command("decommission", cluster.address(OLD))
            require(is_ready_within(cluster, 30), "the new node is not ready, although the old one has left")

        verdict = cluster.status().get("verdict")
        cluster.stop(following)
        eventually(15, cluster.stuck_shards, f"all were ready beside '{verdict}', and the next node was removed")
