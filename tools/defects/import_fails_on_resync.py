"""A Redis replica is cut off for three seconds while 3 MB are written, and returns with a full copy. Nothing has failed over,
so the import must succeed. The control writes so little that the replica goes on from where it was.

Cause: `Standing::note` (shell/cli/src/import/standing.rs) takes a full copy at a vacated address for a new replica."""

import signal
import time

from old_redis import Import, Redis, wait_for
from rig import CONTROL, PORT, Cluster, judge, require


def check():
    with (
        Cluster(1, 2, 512) as cluster,
        Redis(PORT + 40, "repl-diskless-sync-delay 0", "repl-ping-replica-period 1") as master,
        Redis(PORT + 41, f"replicaof 127.0.0.1 {PORT + 40}") as replica,
    ):
        master("SET", "wallet", 1)
        wait_for(30, lambda: master("WAIT", 1, 500) == 1, "replica")
        with Import(cluster, master.url(), "--follow") as follower:
            follower.wait_until_following()
            replica.process.send_signal(signal.SIGSTOP)
            master("CLIENT", "KILL", "TYPE", "replica")
            for n in range(30):
                master("SET", f"save:{n}", "x" * (10 if CONTROL else 100_000))
            time.sleep(3)
            replica.process.send_signal(signal.SIGCONT)
            master("SET", "wallet", 2)
            wait_for(30, lambda: master("WAIT", 1, 500) == 1, "replica")
            time.sleep(2)
            code = follower.switch()
            require(code == 0 and cluster.client()("GET", "wallet") == b"2", f"it exited with {code}: {follower.last_line()}")


judge(check)
