"""One node is down, and the wall clock of one of the other two becomes 1.8 s fast. Trades commit under a continuous
backup, which is then restored to a time half a second after the last of them. It must hold them, or be refused
(docs/guarantees.md: no commit is left out of --until because one node's wall clock is wrong).

Two clocks that are less than two seconds apart count as agreed, so a commit is dated by the later one and its date
is not marked as in doubt (core/shard/src/history/pages.rs). The control leaves the clock alone."""

import signal
import subprocess
import time
from datetime import datetime, timezone

from rig import BINARY, CONTROL, PORT, Cluster, judge, require
from wrong_clock import ClockCluster


def check():
    with ClockCluster(memory_mib=512) as cluster:
        line = [BINARY, "backup", "--follow", "--host", cluster.address(1), "--to", cluster.root / "b"]
        cluster.processes["backup"] = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        cluster.processes["backup"].stdout.readline()
        cluster.stop(2)
        cluster.set_clock(0 if CONTROL else 1.8)
        time.sleep(4)
        client, trades, end = cluster.client(1), 0, int(time.time()) + 4
        while time.time() < end - 0.5:
            client.insist("TXN", f"trade-{trades}", "ADD", "wallet", 1)
            trades += 1
            time.sleep(0.02)
        until = datetime.fromtimestamp(max(end, int(time.time() + 1.3)), timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
        time.sleep(8)
        cluster.stop("backup", how=signal.SIGINT)
        cluster.shut_down()

        with Cluster(memory_mib=512, port=PORT + 20) as new:
            done = new.command("restore", "--from", cluster.root / "b", "--until", until)
            found = int(new.client().insist("GET", "wallet") or 0)
            require(
                done.returncode != 0 and not CONTROL or found == trades,
                f"the wallet has {found} of {trades} trades from before {until}, "
                f"and restore said: {done.stdout.splitlines()[-1]}",
            )


judge(check)
