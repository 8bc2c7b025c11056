"""A node with two workers has lost its peers, and twenty connections send it 160,000 writes of just under
4 KiB with ASYNC. The node must stay within its --memory. Small requests are bounded by their number,
which is the same for each worker however little memory it has (core/coordinator/src/api.rs:149)."""

import time

from crowd import MEMORY_MIB, pause_others, require_within_memory, send_unread, widened
from rig import CONTROL, Cluster, encode, judge


class TwoWorkers(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--threads": 2}


def check():
    with TwoWorkers(memory_mib=MEMORY_MIB) as cluster:
        clients = widened(cluster, 20)
        writes = b"".join(encode(("ASYNC", n, "SET", n, "v" * 3900)) for n in range(100 if CONTROL else 8000))
        pause_others(cluster)
        send_unread(clients, writes)
        time.sleep(2)
        require_within_memory(cluster, "small requests")


judge(check)
