"""A leader's followers are paused for most of a second, while four connections send it 16,000 copies of
a TXN with 990 reads. The node must stay within its --memory. A copy that joins the first is counted as
one small request (core/coordinator/src/coordinator.rs:182), but each is given a list of outputs of its
own when that is answered (core/coordinator/src/coordinator.rs:668)."""

import signal
import threading
import time

from crowd import MEMORY_MIB, pause_others, require_within_memory, send_unread, widened
from rig import CONTROL, Cluster, judge


def check():
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        cluster.settle()
        tag = next(tag for tag in cluster.tags if cluster.locate(tag)[1] == 0)
        reads = f"GET {tag} " * (1 if CONTROL else 990)
        clients = widened(cluster, 4)
        pause_others(cluster)
        threading.Timer(0.8, lambda: [it.send_signal(signal.SIGCONT) for it in cluster.processes.values()]).start()
        send_unread(clients, f"ASYNC 1 TXN {tag}id {reads}ADD {tag}count 1\r\n".encode() * 4000)
        time.sleep(3)
        require_within_memory(cluster, "copies of a TXN")


judge(check)
