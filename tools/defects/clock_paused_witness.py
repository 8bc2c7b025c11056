"""One node is down, and the time counter of another runs fast, which takes its wall clock and its monotonic clock
forward together. The third node, whose clocks are right, is then paused for three seconds, or restarted. No key may
go early (docs/guarantees.md: if the monotonic clocks of two nodes disagree, the earlier time decides what is deleted).

The two nodes first believe neither clock. But a node that has been paused or restarted has no memory of the time, and
takes the other's although that is in dispute (core/model/src/types/wall_time.rs). Both then believe the fast clock.
The control has no pause and no restart."""

import signal
import time

from rig import CONTROL, judge, require
from wrong_clock import RacingCluster, count_gone

LIFE, GAIN = 90, 120


def pause(cluster):
    cluster.processes[1].send_signal(signal.SIGSTOP)
    time.sleep(3)
    cluster.processes[1].send_signal(signal.SIGCONT)


def restart(cluster):
    cluster.stop(1)
    cluster.start(1)


def lost_keys(fault):
    with RacingCluster(memory_mib=512) as cluster:
        client, keys = cluster.client(1), [f"{tag}{n}" for tag in cluster.tags for n in range(5)]
        began = time.monotonic()
        for key in keys:
            client.insist("SET", key, 1, "EX", LIFE)
        cluster.stop(2)
        time.sleep(3)
        cluster.gain(GAIN)
        time.sleep(2)
        if not CONTROL:
            fault(cluster)
        time.sleep(3)
        gone = count_gone(cluster, keys, down=2)
        left = LIFE - (time.monotonic() - began)
        return gone and left > 0 and f"after a {fault.__name__}, {gone} of {len(keys)} keys are gone {left:.0f} s early"


def check():
    seen = [it for it in map(lost_keys, [pause, restart]) if it]
    require(not seen, "; ".join(seen))


judge(check)
