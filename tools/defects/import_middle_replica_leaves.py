"""Redis replicates in a chain: master, middle, last. While `import --follow` runs, the middle one is restarted as a master,
and takes a trade. The last one is pointed at the old master. The import exits with 0, without the trade.
The control leaves the last replica where it is, and the import rightly fails.

Promise (P181): "If `import --follow` exits with 0, the cluster has every write that Redis took before the signal".
docs/operate/import.md: "It fails if any replica has left, even by a crash".

Cause: `Replicas::confirm` (shell/cli/src/import/replicas.rs) compares two sums over the whole tree. The last replica's new link
counts as a renewal, but the link that it renews is never counted as ended, since the middle one's report is frozen once it
restarts or cannot be reached. The spare renewal then explains the middle one's own departure."""

import time

from old_redis import Import, Redis, wait_for
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require

QUICK = "repl-diskless-sync-delay 0", "repl-ping-replica-period 1"


def attach(replica, master):
    replica("REPLICAOF", "127.0.0.1", master.port)
    wait_for(30, lambda: replica.fact("master_link_status") == "up", "a replica to catch up")


def check():
    with (
        Cluster(1, 2, 512) as cluster,
        Redis(PORT + 40, *QUICK) as master,
        Redis(PORT + 41, *QUICK) as middle,
        Redis(PORT + 42, *QUICK) as last,
    ):
        master("SET", "wallet", 100)
        attach(middle, master)
        attach(last, middle)
        with Import(cluster, master.url(), "--follow") as follower:
            follower.wait_until_following()
            middle("SHUTDOWN", "SAVE")
            middle.process.wait()
            if not CONTROL:
                attach(last, master)
            middle.start()
            if middle("INCRBY", "wallet", 50) != 150:
                raise SetUpFailed("the new master refused the trade")
            time.sleep(2)
            code, wallet = follower.switch(), cluster.client().insist("GET", "wallet")
            require(code == 1, f"exit code {code} and a wallet of {wallet}, not 150: {follower.last_line()}")


judge(check)
