"""Six game servers replace one stamp with `TIME`, by a script across shards that reads nothing. It removes the member and adds
it with `ZADD GT`, or deletes the field and makes it with `HINCRBY`. Each server reads the stamp back, and must never find an
earlier time than it has stored. All clocks are right. In the control there is one server.

docs/reference/scripts.md: `TIME` "is read after every earlier commit on the script's keys", and a change to "a field or a score that
it overwrites makes it run again". journal/decisions/time-in-scripts.md says of adds and removals: "None of them replaces a stored time."

Cause: `reads_of_overwritten` (core/redis/src/client/time_order.rs) looks at each step alone, and a removal and an add are each unordered."""

from __future__ import annotations

from rig import CONTROL, Cluster, at_once, judge, require

STAMP = """
local time = redis.call('TIME')
local now = time[1] .. string.format('%%06d', time[2])
%s
redis.call('INCR', KEYS[2])
return now
"""
WAYS = {
    "ZSCORE": "redis.call('ZREM', KEYS[1], 'seen') redis.call('ZADD', KEYS[1], 'GT', now, 'seen')",
    "HGET": "redis.call('HDEL', KEYS[1], 'seen') redis.call('HINCRBY', KEYS[1], 'seen', now)",
}


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()

        def stamp(server: int) -> None:
            client = cluster.client(server % cluster.size)
            for read, writes in WAYS.items():
                key = cluster.tags[0] + read
                for _ in range(150):
                    told = int(client.insist("EVAL", STAMP % writes, 2, key, cluster.tags[1] + "count"))
                    stored = float(client.insist(read, key, "seen"))
                    require(stored >= told, f"{read} found a time replaced by one {told - stored:.0f} µs earlier")

        at_once(stamp, range(1 if CONTROL else 6))


judge(check)
