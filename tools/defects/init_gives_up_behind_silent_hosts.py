"""`init` is started a second before three nodes. Its list names them first, and then two hosts that say nothing, as hung
machines do. It must form the cluster. With DEFECTS_CONTROL=1 the last two refuse connections.

Promise: the help of --host (the first that answers), and journal/bugs/cluster/host-list-before-init.md.

Cause: `first_to_answer` (shell/cli/src/init.rs) asks the hosts in turn, and each silent one takes 5 of its 10 seconds, so the nodes
are asked only once. It then falls back on a client of all hosts, which accepts only members, and so can never form a cluster."""

import socket
import subprocess
import threading

from rig import BINARY, CONTROL, PORT, Cluster, judge, require


def check():
    cluster, ports = Cluster(3, 3, 256), (PORT + 48, PORT + 49)
    _silent = [] if CONTROL else [socket.create_server(("127.0.0.1", it)) for it in ports]
    hosts = ",".join([*map(cluster.address, range(3)), *(f"127.0.0.1:{it}" for it in ports)])
    (starter := threading.Timer(1, cluster.start, range(3))).start()
    try:
        line = [BINARY, "init", "--nodes", "3", "--host", hosts]
        done = subprocess.run(line, capture_output=True, text=True, timeout=60)
        require(done.returncode == 0, done.stderr.strip())
    finally:
        starter.join()
        cluster.__exit__()


judge(check)
