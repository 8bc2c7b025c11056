"""Six game servers stamp one field and one score with `TIME`, by a script across shards that reads neither. Each
reads both back afterwards, and must never find an earlier time than it has seen. In the control there is one server.

docs/reference/scripts.md: `TIME` does not run backwards along the commits on a key.

Cause: a write of a field or a member whose reply was dropped was not ordered with the time."""

from __future__ import annotations

from rig import CONTROL, Cluster, at_once, judge, require

STAMP = """
local time = redis.call('TIME')
local now = time[1] .. string.format('%06d', time[2])
redis.call('HSET', KEYS[1], 'seen', now)
redis.call('ZADD', KEYS[2], now, 'seen')
return now
"""


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        profile, board = cluster.tags[0] + "profile", cluster.tags[1] + "board"

        def stamp(server: int) -> None:
            client = cluster.client(server % cluster.size)
            for _ in range(150):
                told = int(client.insist("EVAL", STAMP, 2, profile, board))
                stored = [float(client.insist("HGET", profile, "seen")), float(client.insist("ZSCORE", board, "seen"))]
                require(min(stored) >= told, f"a time was replaced by one {told - min(stored):.0f} µs earlier")

        at_once(stamp, range(1 if CONTROL else 6))


judge(check)
