"""One node of three is down, and another's wall clock is a year slow, while keys have two seconds to live. Five
seconds later a read of them may be refused, but must not return them, not even through the node with the right clock.
Of two clocks that differ, the earlier decides what has expired (journal/bugs/clocks/clock-lone-memory.md), and a read is
answered although the later says that the key has gone. The control leaves the clock alone."""

import time

from rig import CONTROL, judge, require
from wrong_clock import YEAR, ClockCluster


def check():
    with ClockCluster(memory_mib=512) as cluster:
        cluster.tag_led_by_node_0()
        cluster.stop(2)
        time.sleep(3)
        right, keys = cluster.client(1), [tag + "coupon" for tag in cluster.tags]
        for key in keys:
            right.insist("SET", key, 1, "EX", 2)
        cluster.set_clock(0 if CONTROL else -YEAR)
        time.sleep(5)
        left = sum(right("GET", key) == b"1" for key in keys)
        require(left == 0, f"{left} of {len(keys)} keys were read 3 s after their two seconds had ended")


judge(check)
