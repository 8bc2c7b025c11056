"""Six game servers keep only the latest holder in a sorted set, by a script across shards that reads nothing. It deletes the set with
`EXPIRE key 0`, or with `PEXPIREAT` of a past time, and stores its own member with `TIME` as the score. Each server reads the set back,
and must never find an earlier time than it has stored. All clocks are right. In the control the script deletes with `DEL`.

docs/reference/scripts.md: `TIME` "is never earlier than the time that those were told", and "a change to a field or a score that it
overwrites or removes makes it run again". journal/decisions/time-in-scripts.md says of lifetimes: "None of them replaces a stored time."

The cause, now fixed: the session guessed from the commands which members a script removes, and took no lifetime for a removal."""

from __future__ import annotations

from rig import CONTROL, Cluster, at_once, judge, require

STAMP = """
local time = redis.call('TIME')
local now = time[1] .. string.format('%%06d', time[2])
redis.call('%s', KEYS[1]%s)
redis.call('ZADD', KEYS[1], now, ARGV[1])
redis.call('INCR', KEYS[2])
return now
"""
WAYS = {"DEL": ""} if CONTROL else {"EXPIRE": ", 0", "PEXPIREAT": ", 1"}


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()

        def stamp(server: int) -> None:
            client = cluster.client(server % cluster.size)
            for removal, words in WAYS.items():
                key = cluster.tags[0] + removal
                for _ in range(150):
                    told = int(client.insist("EVAL", STAMP % (removal, words), 2, key, cluster.tags[1] + "count", server))
                    stored = float(client.insist("ZRANGE", key, -1, -1, "WITHSCORES")[1])
                    require(stored >= told, f"{removal} replaced a time with one {told - stored:.0f} µs earlier")

        at_once(stamp, range(6))


judge(check)
