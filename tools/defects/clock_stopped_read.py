"""One node is down, and another is suspended for six seconds with both of its clocks stopped, while a key that it leads
has three seconds to live. As soon as it runs again the key is read. The read may be refused, but must not return it.

Nothing inside such a node shows that it has slept, so its readings of other clocks agree with its own until the next
one comes (core/model/src/types/wall_time.rs). This is a race. The control leaves the clocks running."""

import signal
import time

from rig import CONTROL, judge, require
from wrong_clock import RacingCluster

PAUSE = 6


def check():
    with RacingCluster(memory_mib=512) as cluster:
        node, client = cluster.processes[0], cluster.client(0)
        cluster.stop(2)
        time.sleep(3)
        key = cluster.tag_led_by_node_0() + "coupon"
        for _ in range(3):
            client.insist("SET", key, 1, "EX", 3)
            node.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE)
            (cluster.root / "clock").write_text("+0" if CONTROL else f"-{PAUSE}")
            node.send_signal(signal.SIGCONT)
            require(client("GET", key) != b"1", "a key was read 3 s after its three seconds had ended")
            (cluster.root / "clock").write_text("+0")
            time.sleep(3)


judge(check)
