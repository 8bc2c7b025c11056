"""`tallyport changes --follow` runs through one of four nodes, which is then decommissioned. The cluster is healthy,
so the command must go on through another node (docs/learn/history.md), or else exit, so that its supervisor notices.
If it only tries --host for ever, what it missed is gone once the retention period has passed. In the control another
node leaves."""

import subprocess
import time

from rig import BINARY, CONTROL, Cluster, eventually, judge


def check():
    with Cluster(size=4, memory_mib=256) as cluster:
        cluster.command("history", "enable", "--retain", "1d")
        output, line = cluster.root / "feed", [BINARY, "changes", "--follow", "--host", cluster.address(0)]
        with open(output, "wb") as file:
            feed = cluster.processes["feed"] = subprocess.Popen(line, stdout=file, stderr=subprocess.DEVNULL)
        cluster.client(1).insist("TXN", "first", "SET", "sword", "ann")
        eventually(10, lambda: '"first"' not in output.read_text() and "no line", "at first")
        cluster.command("decommission", cluster.address(3 if CONTROL else 0), via=1)
        time.sleep(3)
        cluster.client(1).insist("TXN", "second", "SET", "sword", "bob")

        def is_stuck():
            return feed.poll() is None and '"second"' not in output.read_text()

        eventually(45, lambda: is_stuck() and "the feed neither prints a commit nor exits", "in a healthy cluster")


judge(check)
