"""One node is down, and another is suspended for six seconds with both of its clocks stopped, while a hash that it leads
has three seconds to live. As soon as it runs again, a client puts a sword into that hash. The write may be refused, but
if it is acknowledged it has made a new hash, and the sword must stay (promise 1).

Cause: as in clock_stopped_read.py, the leader went by the old time until its next reading of another clock. The write
went into the old hash, and was deleted with it. This is a race. The control leaves the clocks running."""

import signal
import time

from rig import CONTROL, failed, judge, require
from wrong_clock import RacingCluster

PAUSE = 6


def check():
    with RacingCluster(memory_mib=512) as cluster:
        node, client = cluster.processes[0], cluster.client(0)
        cluster.stop(2)
        time.sleep(3)
        tag = cluster.tag_led_by_node_0()
        for basket in (f"{tag}basket{number}" for number in range(3)):
            client.insist("HSET", basket, "apple", 1)
            client.insist("EXPIRE", basket, 3)
            node.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE)
            (cluster.root / "clock").write_text("+0" if CONTROL else f"-{PAUSE}")
            node.send_signal(signal.SIGCONT)
            reply = client("HSET", basket, "sword", "+3")
            time.sleep(1)
            (cluster.root / "clock").write_text("+0")
            time.sleep(3)
            is_kept = failed(reply) or client.insist("HGET", basket, "sword") == b"+3"
            require(is_kept, "a write was acknowledged 3 s after its key's time, and was deleted with that key")


judge(check)
