"""A node of 256 MiB with four workers and 1,200 strings of 1 MB, and clients whose transactions guard ten of them."""

import os
import random
import time

from rig import Cluster, at_once, failed

MEMORY_MIB, STRINGS, FEW, MANY = 256, 1200, 20, 500
MEASURED_SECONDS = 4


class LongStrings(Cluster):
    def __init__(self):
        super().__init__(size=1, shards=8, memory_mib=MEMORY_MIB)

    def form(self):
        super().form()
        client = self.client()
        for n in range(STRINGS):
            client.insist("SET", n, os.urandom(1000) * 1000)

    def flags(self, node):
        return {**super().flags(node), "--threads": 4}


def rate(cluster, clients, warm_up):
    """How many transactions commit in a second, once the queues have had so long to fill."""
    first = time.monotonic() + warm_up
    last = first + MEASURED_SECONDS

    def trade(number):
        client, commits = cluster.client(), 0
        while time.monotonic() < last:
            guards = [word for n in random.sample(range(STRINGS), 10) for word in ("IF", n, "NE", "x")]
            reply = client("TXN", os.urandom(8).hex(), *guards, "ADD", f"count{number}", 1)
            commits += not failed(reply) and first <= time.monotonic() < last
        return commits

    return sum(at_once(trade, range(clients))) / MEASURED_SECONDS
