"""A cluster of one gains a member that dies before it has a copy of anything, so the first node is each shard's only
voter and can read no other clock. It is suspended for six seconds with both of its clocks stopped, and then commits a
trade. The feed is asked for all since a second before that trade was sent. It must list the trade, or say TOOOLD.

The node gave up waiting for another clock, and its date for the commit was believed (core/shard/src/history.rs).
The control leaves the clocks running."""

import signal
import time

from rig import CONTROL, eventually, judge, require
from wrong_clock import RacingCluster

PAUSE = 6


class GrowingCluster(RacingCluster):
    def flags(self, node):
        # Nothing listens at the address that the second node gives out.
        unreachable = {"--peer-advertise": f"127.0.0.1:{self.peer_port(2)}"} if node else {}
        return {**super().flags(node), **unreachable}


def check():
    with GrowingCluster(size=1, shards=2, memory_mib=512) as cluster:
        node, client = cluster.processes[0], cluster.client(0)
        client.insist("HISTORY", "ENABLE", 86400)
        cluster.start(1)
        eventually(30, lambda: len(cluster.status()["nodes"]) < 2 and "no second member", "joining")
        cluster.stop(1)
        time.sleep(3)
        node.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE)
        (cluster.root / "clock").write_text("+0" if CONTROL else f"-{PAUSE}")
        node.send_signal(signal.SIGCONT)
        since = int(time.time() * 1000) - 1000
        client.insist("TXN", "trade1", "ADD", "wallet", 1)
        time.sleep(PAUSE + 1)
        feed = cluster.command("changes", "--since", since).stdout
        require("trade1" in feed or "TOOOLD" in feed, "changes --since leaves out a trade that was sent a second later")


judge(check)
