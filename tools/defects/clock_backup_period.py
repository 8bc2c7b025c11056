"""One node is down and another's wall clock is a year fast when a continuous backup begins. Then the clock is put right.
The backup must be restorable to a time after that (docs/operate/backup.md).

Cause: the period began at the latest that the time could have been at the first checkpoint, which was next year, and
nothing corrected that. The control leaves the clock alone."""

import signal
import subprocess
import time
from datetime import datetime, timezone

from rig import BINARY, CONTROL, PORT, Cluster, judge, require
from wrong_clock import YEAR, ClockCluster


def check():
    with ClockCluster(memory_mib=512) as cluster:
        cluster.stop(2)
        cluster.set_clock(0 if CONTROL else YEAR)
        time.sleep(4)
        line = [BINARY, "backup", "--follow", "--host", cluster.address(1), "--to", cluster.root / "b"]
        cluster.processes["backup"] = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        cluster.processes["backup"].stdout.readline()
        cluster.set_clock(0)
        time.sleep(10)
        cluster.client(1).insist("SET", "wallet", "before")
        time.sleep(3)
        until = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
        time.sleep(2)
        cluster.client(1).insist("SET", "wallet", "after")
        cluster.stop("backup", how=signal.SIGINT)
        cluster.shut_down()

        with Cluster(memory_mib=512, port=PORT + 20) as new:
            done = new.command("restore", "--from", cluster.root / "b", "--until", until)
            require(done.returncode == 0, f"a restore to {until} is refused: {done.stdout.splitlines()[-1]}")
            found = new.client().insist("GET", "wallet")
            require(found == b"before", f"the wallet is {found}")


judge(check)
