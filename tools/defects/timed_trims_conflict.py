"""100 players each run a script across two shards that stamps their own member of a presence list with `TIME`, and trims the members
that are over an hour old. It reads nothing, and the trim never finds a member. They take turns, at about a tenth of the rate of the
same script without the trim. The last release and c77b7e90 run both at one rate. In the control there is no trim.

docs/known-bugs.md allows such a script "as little as a quarter of the rate". docs/reference/scripts.md names no trim among the
writes for which "the whole key counts after all".

The cause, now fixed: the session checked the whole key for every `RemoveSpan`, even one that removed nothing."""

from __future__ import annotations

import time

from rig import CONTROL, Cluster, at_once, failed, judge, require

PLAYERS, SECONDS = 100, 5
TOUCH = """
local time = redis.call('TIME')
local now = time[1] * 1000 + math.floor(time[2] / 1000)
if ARGV[2] == '1' then redis.call('ZREMRANGEBYSCORE', KEYS[1], '-inf', now - 3600000) end
redis.call('ZADD', KEYS[1], now, ARGV[1])
redis.call('INCR', KEYS[2])
"""


def touches(cluster: Cluster, key: str, trims: bool) -> tuple[int, int]:
    """How many were made, and how many were refused."""

    def play(player: int) -> list:
        client, replies = cluster.client(player % cluster.size), []
        while time.monotonic() < end:
            replies.append(client("EVAL", TOUCH, 2, key, f"{cluster.tags[1]}{player}", player, int(trims)))
        return replies

    end = time.monotonic() + SECONDS
    replies = [it for some in at_once(play, range(PLAYERS)) for it in some]
    return replies.count(None), sum(map(failed, replies))


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        usual, _ = touches(cluster, cluster.tags[0] + "untrimmed", False)
        made, refused = touches(cluster, cluster.tags[0] + "online", not CONTROL)
        require(made * 4 > usual, f"{made} were made and {refused} refused, against {usual} without the trim")


judge(check)
