"""Redis has a master and two replicas. The importer's user is missing on one of them, so that one cannot be asked. While
`import --follow` runs, the other replica is put under it, and then back under the master. The first is promoted, and takes a
trade. The import exits with 0, without the trade, and names no replica. With DEFECTS_VARIANT=silent the three are a chain, the
middle one stops answering the import (its user is switched off), and the last one's link to it drops twice before the middle
one is promoted. The control leaves the other replica's links alone, and the import rightly fails.

Promise (P181): "If `import --follow` exits with 0, the cluster has every write that Redis took before the signal".
docs/operate/import.md: "It fails if any replica has left, even by a crash".

Cause: `Replicas::confirm` (shell/cli/src/import/replicas.rs) still compares two sums over the whole tree. Each new link of a
replica counts as a renewal, but a link that ended at a server which is not being asked is counted at most once, and only if
that server's last report had it. A spare renewal then explains the promoted replica's own departure."""

import os
import time

from old_redis import Import, Redis, wait_for
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require

QUICK = "repl-diskless-sync-delay 0", "repl-ping-replica-period 1"
USER = "user importer on >secret ~* +@read +@connection +info +time +cluster|nodes"
IS_CHAIN = os.environ.get("DEFECTS_VARIANT") == "silent"


def await_link(replica):
    wait_for(30, lambda: replica.fact("master_link_status") == "up", "a replica to catch up")
    time.sleep(1.5)


def attach(replica, master):
    replica("REPLICAOF", "127.0.0.1", master.port)
    await_link(replica)


def check():
    with (
        Cluster(1, 2, 512) as cluster,
        Redis(PORT + 40, *QUICK, USER) as master,
        Redis(PORT + 41, *QUICK, *[USER] * IS_CHAIN) as heir,
        Redis(PORT + 42, *QUICK, USER) as other,
    ):
        master("SET", "wallet", 100)
        attach(heir, master)
        attach(other, heir if IS_CHAIN else master)
        with Import(cluster, f"redis://importer:secret@127.0.0.1:{master.port}", "--follow") as follower:
            follower.wait_until_following()
            if IS_CHAIN:
                heir("ACL", "DELUSER", "importer")
            for parent in () if CONTROL else (heir, master):
                if IS_CHAIN:
                    other("CLIENT", "KILL", "TYPE", "master")
                    await_link(other)
                else:
                    attach(other, parent)
            heir("REPLICAOF", "NO", "ONE")
            if heir("INCRBY", "wallet", 50) != 150:
                raise SetUpFailed("the new master refused the trade")
            time.sleep(2)
            code, wallet = follower.switch(), cluster.client().insist("GET", "wallet")
            require(code == 1, f"exit code {code} and a wallet of {wallet}, not 150: {follower.last_line()}")


judge(check)
