"""300 connections each send a GET and an HMGET of 2,000 fields of a key of 4 KiB. That is 18 KB as sent, but has a copy of
its key in every step, which is 8 MB. The node must stay within its --memory, and may refuse or close those connections.
In the control the key is short."""

import signal

from crowd import MEMORY_MIB, require_within_memory
from rig import CONTROL, Cluster, judge

WIDE = ("HMGET", "k" * (4 if CONTROL else 4096), *["f"] * 2000)


def check():
    with Cluster(size=1, memory_mib=MEMORY_MIB) as cluster:
        pool = [cluster.client() for _ in range(300)]
        for client in pool:
            client.insist("GET", "a")
        # So all the commands are there in one turn.
        cluster.processes[0].send_signal(signal.SIGSTOP)
        for client in pool:
            client.send([("GET", "a"), WIDE])
        cluster.processes[0].send_signal(signal.SIGCONT)
        for client in pool * 2:
            client.receive()
        require_within_memory(cluster, "commands with many copies of a long key")


judge(check)
