"""One node's time counter leaps by 1.4 s, which takes both of its clocks forward, while keys have a second to live.
None may go early (docs/guarantees.md: nothing is deleted early because one node's wall clock is wrong).

A node carries its readings of other clocks forward by its monotonic clock for up to two seconds
(core/model/src/types/wall_time.rs), so they leap with it until the next answer comes. This is a race.
The control leaves the counter alone."""

import time

from rig import CONTROL, judge, require
from wrong_clock import RacingCluster

# Leaps look like pauses, so every second one has the node found slow, and its time without leaders doubles at
# each relapse. The fourth time it leads again after 30 s, and a fifth would take 54 s.
LEADS_WITHIN = 120


def check():
    with RacingCluster(memory_mib=512) as cluster:
        client = cluster.client(1)
        for attempt in range(10):
            key, began = f"{cluster.tag_led_by_node_0(LEADS_WITHIN)}{attempt}", time.monotonic()
            client.insist("SET", key, 1, "PX", 1000)
            (cluster.root / "next").write_text(f"+{0 if CONTROL else 1.4 * (attempt + 1):.1f}")
            (cluster.root / "next").replace(cluster.root / "clock")
            is_there = client.insist("EXISTS", key)
            left = 1 - (time.monotonic() - began)
            require(is_there or left <= 0, f"a key is gone {left:.1f} s early")
            time.sleep(1)


judge(check)
