"""A cluster of the last release, whose binary is in DEFECTS_PREVIOUS, is upgraded node by node with SIGTERM, and is finalized
as soon as it is healthy. Somebody has published through the last node. A subscriber of node 0 must not be closed, but is.
In the control the operator waits 6 seconds before finalizing.

P65, and docs/reference/commands.md: "A stop by SIGTERM closes only those on other nodes that may have missed a message."

Cause: a sender that stops before the gate opens sends no last round. `check_senders` (core/node/src/pubsub/receiver.rs)
counts its silence meanwhile, and asks whether the gate is open only at the fourth check."""

import os
import signal
import time

import rig
from rig import CONTROL, Cluster, Skipped, eventually, failed, judge, require


def check():
    if "DEFECTS_PREVIOUS" not in os.environ:
        raise Skipped("needs the last release in DEFECTS_PREVIOUS")
    new, rig.BINARY = rig.BINARY, os.environ["DEFECTS_PREVIOUS"]
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        rig.BINARY = new
        for node in range(3):
            if node == 2:
                (subscriber := cluster.client(0))("SUBSCRIBE", "prices")
                cluster.client(2).insist("PUBLISH", "news", "hello")
            cluster.stop(node, how=signal.SIGTERM)
            cluster.start(node)
            eventually(40, cluster.unhealthy, "upgrading")
        time.sleep(6 if CONTROL else 0)
        eventually(20, lambda: cluster.command("upgrade", "finalize").returncode, "finalizing")
        time.sleep(6)
        require(not failed(subscriber("PING")), "a subscriber of another node was closed, although no message was lost")


judge(check)
