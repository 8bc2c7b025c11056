"""Game servers stamp a list with `TIME` through every node, by scripts on one shard and on two. One node's clock is
80 ms fast, then an hour fast, and then an hour slow. The times in the list must rise. In the control all clocks are
right.

docs/reference/scripts.md: `TIME` does not run backwards along the commits on a key.

Cause: each node told its own clock, or the earliest agreed time if that was wrong, whatever others had told."""

from __future__ import annotations

import time

from rig import CONTROL, at_once, judge, require
from wrong_clock import ClockCluster

STAMP = """
local time = redis.call('TIME')
redis.call('RPUSH', KEYS[1], time[1] .. string.format('%06d', time[2]))
if KEYS[2] then redis.call('GET', KEYS[2]) end
"""


def stamps(cluster: ClockCluster, name: str) -> list[int]:
    def stamp(node: int) -> None:
        client = cluster.client(node)
        for turn in range(60):
            client.insist("EVAL", STAMP, *([2, name, cluster.tags[turn % 5] + "other"] if turn % 2 else [1, name]))

    at_once(stamp, range(cluster.size))
    return [int(it) for it in cluster.client(1).insist("LRANGE", name, 0, -1)]


def check() -> None:
    with ClockCluster(memory_mib=512) as cluster:
        for error in (0.08, 3600, -3600):
            cluster.set_clock(0 if CONTROL else error)
            time.sleep(2)
            for tag in cluster.tags:
                times = stamps(cluster, f"{tag}{error}")
                back = max(earlier - later for earlier, later in zip(times, times[1:], strict=False))
                require(back <= 0, f"with one clock {error} s fast, the time ran back by {back / 1000} ms")


judge(check)
