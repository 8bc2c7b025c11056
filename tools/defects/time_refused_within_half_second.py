"""One of three clocks is 0.45 s slow, and a node whose clock is right is down. Scripts that call `TIME` get UNAVAILABLE now and then, for
as long as that lasts. In the control the clock is 0.2 s slow.

docs/reference/scripts.md: `TIME` "gets `UNAVAILABLE` while no majority of the clocks that answer are within half a second of each other",
and CHANGELOG.md: "when the only two clocks that answer are over half a second apart".

The cause: `Clock::tell_time` (core/model/src/types/time.rs) asks `is_narrow` of the agreed interval, which is wider than the clocks'
distance by a reading's slack, its round trip and a tenth of its age."""

import time

from rig import CONTROL, failed, judge, require
from wrong_clock import ClockCluster

STAMP = "redis.call('SET', KEYS[1], redis.call('TIME')[1])"


def check() -> None:
    with ClockCluster(memory_mib=512) as cluster:
        cluster.set_clock(-0.2 if CONTROL else -0.45)
        time.sleep(2)
        cluster.stop(2)
        time.sleep(5)
        replies, clients = [], [cluster.client(0), cluster.client(1)]
        for turn in range(600):
            replies.append(clients[turn % 2]("EVAL", STAMP, 1, cluster.tags[turn // 2 % cluster.shards] + "seen"))
            time.sleep(0.01)
        refused = [it for it in replies if failed(it)]
        require(not refused, f"{len(refused)} of {len(replies)} got {refused[:1]}")


judge(check)
