"""One node is down, and another is suspended for six seconds with both of its clocks stopped. As soon as it runs again
it commits a trade on a shard that it leads. The feed is asked for all since a second before that trade was sent. It
must list the trade (docs/learn/history.md).

Nothing inside such a node shows that it has slept, so it dates the commit by the old time (core/shard/src/history.rs).
This is a race. The control leaves the clocks running."""

import signal
import time

from rig import CONTROL, failed, judge, require
from wrong_clock import RacingCluster

PAUSE = 6


def check():
    with RacingCluster(memory_mib=512) as cluster:
        node, client = cluster.processes[0], cluster.client(0)
        client.insist("HISTORY", "ENABLE", 86400)
        cluster.stop(2)
        time.sleep(3)
        key = cluster.tag_led_by_node_0() + "wallet"
        for number in range(3):
            client.insist("SET", key, 1)
            node.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE)
            (cluster.root / "clock").write_text("+0" if CONTROL else f"-{PAUSE}")
            since, name = int(time.time() * 1000) - 1000, f"{key}trade{number}"
            client.send([("TXN", name, "ADD", key, 1)])
            node.send_signal(signal.SIGCONT)
            reply = client.receive()
            time.sleep(1)
            (cluster.root / "clock").write_text("+0")
            time.sleep(3)
            feed = cluster.command("changes", "--since", since, via=1)
            is_listed = name in feed.stdout or "TOOOLD" in feed.stdout
            require(failed(reply) or is_listed, "changes --since leaves out a trade that was sent a second later")


judge(check)
