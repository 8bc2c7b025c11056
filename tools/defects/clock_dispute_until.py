"""One node is down. The other two restart, one with its wall clock 15 s fast, so neither can tell which is right.
100 trades commit while the continuous backup is not running. The clock is put right, and half a minute later
the backup is resumed and restored to a time just after the trades. It must hold them, or be refused
(docs/guarantees.md, promise 2).

In such a dispute a commit is dated by the later clock, and that date has passed by the time the backup copies it.
So only its record can say that the date is in doubt. The control leaves the clock alone."""

import signal
import subprocess
import time
from datetime import datetime, timezone

from rig import BINARY, CONTROL, PORT, Cluster, judge, require
from wrong_clock import ClockCluster

TRADES = 100


def follow(cluster):
    line = [BINARY, "backup", "--follow", "--host", cluster.address(1), "--to", cluster.root / "b"]
    cluster.processes["backup"] = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def check():
    with ClockCluster(memory_mib=512) as cluster:
        cluster.client(1).insist("HISTORY", "ENABLE", 86400)
        follow(cluster)
        cluster.processes["backup"].stdout.readline()
        cluster.stop("backup", how=signal.SIGINT)
        for node in range(3):
            cluster.stop(node)
        cluster.set_clock(0 if CONTROL else 15)
        cluster.start(0)
        cluster.start(1)
        time.sleep(3)
        client = cluster.client(1)
        for number in range(TRADES):
            client.insist("TXN", f"trade-{number}", "ADD", "wallet", 1)
        time.sleep(3)
        until = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
        cluster.set_clock(0)
        time.sleep(25)
        follow(cluster)
        time.sleep(5)
        cluster.stop("backup", how=signal.SIGINT)
        cluster.shut_down()

        with Cluster(memory_mib=512, port=PORT + 20) as new:
            done = new.command("restore", "--from", cluster.root / "b", "--until", until)
            found = new.client().insist("GET", "wallet")
            require(
                done.returncode != 0 and not CONTROL or found == b"%d" % TRADES,
                f"the wallet has {int(found or 0)} of {TRADES} trades from before {until}, "
                f"and restore said: {done.stdout.splitlines()[-1]}",
            )


judge(check)
