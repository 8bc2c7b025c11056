"""A node is away for so long that the log has been trimmed, as in a slow reboot under load. It returns, /ready says 200,
and so the next node is stopped with SIGTERM, as any orchestrator would. Two of three replicas are up and reach each other,
so the shards must serve (promise 4), or else /ready must not have said 200.
The first node needs a whole copy of every shard, and takes no entries until it has it (core/replication/src/snapshot.rs).
It fetches all of them at once, so every shard stops for nearly the node's size divided by --copy-rate. A low
rate stands in here for a large node. The control waits for HEALTHY instead."""

import os
import signal
import time
from http.client import HTTPConnection

from rig import CONTROL, Cluster, eventually, judge, require


class Probed(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--http": f"127.0.0.1:{self.port + 20 + node}", "--copy-rate": "8MiB"}

    def unready(self, node):
        try:
            connection = HTTPConnection("127.0.0.1", self.port + 20 + node, timeout=2)
            connection.request("GET", "/ready")
            return connection.getresponse().status != 200 and "not ready"
        except OSError:
            return "no answer"


def check():
    with Probed(memory_mib=256) as cluster:
        cluster.settle()
        cluster.stop(2, how=signal.SIGTERM)
        client = cluster.client()
        for batch in range(1200):
            client.insist("MSET", *[word for n in range(200) for word in (f"{{{batch}}}{n}", os.urandom(1000))])
        cluster.start(2)
        eventually(90, cluster.unhealthy if CONTROL else lambda: cluster.unready(2), "returning")
        cluster.stop(1, how=signal.SIGTERM)
        began = time.monotonic()
        eventually(90, cluster.stuck_shards, "with two of three nodes up")
        waited = time.monotonic() - began
        require(waited < 5, f"with two of three nodes up and ready, shards took no write for {waited:.0f} s")


if __name__ == "__main__":
    judge(check)
