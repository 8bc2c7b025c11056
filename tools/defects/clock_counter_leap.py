"""One machine's time counter leaps by two hours, which takes its wall clock and its monotonic clock forward together,
while keys have an hour to live. None may go early, with every node up or with another node down (docs/guarantees.md:
nothing is deleted early because one node's wall clock is wrong).

The leap makes the node's readings of other clocks too old to count. It then believes its own wall clock, since that
has kept time with the monotonic one. And of two nodes, the right one takes the later memory of the time from the
wrong one (core/model/src/types/wall_time.rs). The control leaves the clocks alone."""

import time

from rig import CONTROL, judge, require
from wrong_clock import LeapCluster, count_gone

HOUR = 3600


def lost_keys(is_a_node_down):
    with LeapCluster(memory_mib=512) as cluster:
        cluster.tag_led_by_node_0()
        client, keys = cluster.client(1), [f"{tag}{n}" for tag in cluster.tags for n in range(5)]
        for key in keys:
            client.insist("SET", key, 1, "EX", HOUR)
        if is_a_node_down:
            cluster.stop(2)
        time.sleep(3)
        cluster.set_clock(0 if CONTROL else 2 * HOUR)
        time.sleep(3)
        gone = count_gone(cluster, keys, down=2 if is_a_node_down else None)
        where = "with another node down" if is_a_node_down else "with every node up"
        return gone and f"{where}, {gone} of {len(keys)} keys that had an hour to live are gone"


def check():
    seen = [it for it in map(lost_keys, [False, True]) if it]
    require(not seen, "; ".join(seen))


judge(check)
