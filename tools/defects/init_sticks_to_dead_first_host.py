"""`init` is given a list whose first host is down for good, and is started a second before the nodes, as a deployment script would.
It must form the cluster through the first host that answers. With DEFECTS_CONTROL=1 the nodes are up first.

Promise: the help of --host, and journal/bugs/cluster/host-list-before-init.md: "`init` stays with the first host that answers".
(With a single host, `init` waits 10 seconds for a node that is starting.)

Cause: `client_of_one` (shell/cli/src/options.rs) asks each host once. If none answers at that moment it falls back on the first,
and the 10 seconds of retries all go to that."""

import subprocess
import threading
import time

from rig import BINARY, CONTROL, PORT, Cluster, judge, require


def check():
    cluster = Cluster(3, 3, 256)
    hosts = ",".join([f"127.0.0.1:{PORT + 49}", *map(cluster.address, range(3))])
    (starter := threading.Timer(0 if CONTROL else 1, cluster.start, range(3))).start()
    try:
        time.sleep(2 if CONTROL else 0)
        done = subprocess.run(
            [BINARY, "init", "--nodes", "3", "--host", hosts], capture_output=True, text=True, timeout=60
        )
        require(done.returncode == 0, done.stderr.strip())
    finally:
        starter.join()
        cluster.__exit__()


judge(check)
