"""Two nodes are down while the time counter of the third runs fast. One of the two then starts, with a right clock.
No key may go early (docs/guarantees.md: nothing is deleted early because one node's wall clock is wrong).

The node that starts has no memory of the time, and takes the other's (core/model/src/types/wall_time.rs). The two see
just what they would if it had started with a slow clock, so the only safe course is to believe neither.
The control leaves the counter alone."""

import time

from rig import CONTROL, judge, require
from wrong_clock import RacingCluster, count_gone

LIFE, GAIN = 90, 120


def check():
    with RacingCluster(memory_mib=512) as cluster:
        keys, began = [f"{tag}{n}" for tag in cluster.tags for n in range(5)], time.monotonic()
        for key in keys:
            cluster.client(1).insist("SET", key, 1, "EX", LIFE)
        cluster.stop(1, 2)
        cluster.gain(0 if CONTROL else GAIN)
        cluster.start(1)
        time.sleep(3)
        gone = count_gone(cluster, keys, down=2)
        left = LIFE - (time.monotonic() - began)
        require(not gone or left <= 0, f"{gone} of {len(keys)} keys are gone {left:.0f} s early")


judge(check)
