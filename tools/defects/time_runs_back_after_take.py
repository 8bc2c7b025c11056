"""Four game servers post `TIME` in one field or member, by a script across shards that reads nothing. A consumer takes the stamp
away, with `ZPOPMIN`, or with `HGET` and `HDEL`. The times that it takes run backwards. All clocks are right, and nothing fails.
In the control the consumer only reads the stamp.

docs/reference/scripts.md: `TIME` "is read after every earlier commit on the script's keys, and is never earlier than the time that
those were told", and "a change to a field or a score that it overwrites or removes makes it run again".

The cause, now fixed: `TimeOrder::checks` (core/redis/src/client/time_order.rs) compared a stamp by its value. One that was missing, was then
written with a later time, and was taken away again, passed for unchanged."""

from __future__ import annotations

import time

from rig import CONTROL, Cluster, at_once, judge, require

POST = """
local time = redis.call('TIME')
local now = time[1] .. string.format('%%06d', time[2])
redis.call(%s)
redis.call('INCR', KEYS[2])
"""
# How a stamp is posted, taken, and only read.
WAYS = {
    "member": ("'ZADD', KEYS[1], now, 'due'", "return redis.call('ZPOPMIN', KEYS[1])[2]", "return redis.call('ZSCORE', KEYS[1], 'due')"),
    "field": (
        "'HSET', KEYS[1], 'due', now",
        "local due = redis.call('HGET', KEYS[1], 'due') redis.call('HDEL', KEYS[1], 'due') return due",
        "return redis.call('HGET', KEYS[1], 'due')",
    ),
}


def taken_times(cluster: Cluster, way: str) -> list[float]:
    (post, take, read), key, times = WAYS[way], cluster.tags[0] + way, []
    end = time.monotonic() + 4

    def run(server: int) -> None:
        client = cluster.client(server % cluster.size)
        while time.monotonic() < end:
            if server:
                client("EVAL", POST % post, 2, key, cluster.tags[1] + "count")
                time.sleep(0.003)
            elif due := client.insist("EVAL", read if CONTROL else take, 1, key):
                times.append(float(due))

    at_once(run, range(5))
    return times


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        for way in WAYS:
            times = taken_times(cluster, way)
            back = [earlier - later for earlier, later in zip(times, times[1:], strict=False) if later < earlier]
            require(not back, f"{len(back)} of {len(times)} stamps of one {way} ran back, by up to {max(back, default=0):.0f} µs")


judge(check)
