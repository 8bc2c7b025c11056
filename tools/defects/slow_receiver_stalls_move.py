"""Six nodes are in three zones, and maintenance is on. One node of zone a is down. One of zone b is decommissioned, so its replicas
go to its neighbour, which is slow but keeps up. The decommission must end. In the control no node is slow.

Promise: docs/operate/maintenance.md, "the replicas of a node that you decommission ... are still rebuilt", and
docs/operate/slow-nodes.md, by which a slow node gets a new replica "if there is no other place as good".

Cause: while a target has a voter that is down, a new voter is promoted only if its health is Fit (core/replication/src/membership.rs:192).
That stands for "has evidence on its disk", but a replica on a slow node is Busy for as long as that is slow (core/replication/src/group.rs:339)."""

import os
import signal
import subprocess
import threading
import time

from rig import BINARY, CONTROL, Cluster, SetUpFailed, eventually, judge, require

DEAD, LEAVING, SLOW, VIA, PATIENCE = 0, 2, 3, 4, int(os.environ.get("PATIENCE", 40))


class Zoned(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--zone": "aabbcc"[node]}


def check():
    with Zoned(6, 8, 256) as cluster:
        cluster.settle()
        stop, process = threading.Event(), cluster.processes[SLOW]

        def stutter():
            while not stop.wait(0.05):
                process.send_signal(signal.SIGSTOP)
                time.sleep(0.08)
                process.send_signal(signal.SIGCONT)

        def load():
            client = cluster.client(VIA, 2)
            while not stop.wait(0.02):
                client.pipeline([("INCR", tag + "n") for tag in cluster.tags])

        def places():
            return [cluster.locate(tag, VIA)[2] for tag in cluster.tags]

        def unmoved():
            left = [it for it in places() if LEAVING in it]
            return left and f"{len(left)} shards still name the leaving node {LEAVING}, {left}"

        if not any(DEAD in it and LEAVING in it for it in places()):
            raise SetUpFailed(f"no shard is on both nodes: {places()}")
        threads = [threading.Thread(target=it) for it in [load] + [stutter] * (not CONTROL)]
        [it.start() for it in threads]
        try:
            if not CONTROL:
                eventually(30, lambda: not any(it.get("slow") for it in cluster.status(VIA)["nodes"]) and "not slow", "slowing")
            cluster.command("maintenance", "on", via=VIA)
            cluster.stop(DEAD)
            line = [BINARY, "decommission", cluster.address(LEAVING), "--host", cluster.address(VIA)]
            cluster.processes["command"] = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            began = time.monotonic()
            try:
                eventually(PATIENCE, unmoved, "in the decommission")
            finally:
                if os.environ.get("SHOW"):
                    print(round(time.monotonic() - began), places(), cluster.command("status", via=VIA).stdout)
        finally:
            stop.set()
            [it.join() for it in threads]


judge(check)
