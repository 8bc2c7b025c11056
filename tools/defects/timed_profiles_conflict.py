"""600 players each save a profile of 5 KB, with `TIME` in it, in their own field of one hash, by a script across two shards
that reads nothing. No two touch one field. They now take turns, at under a tenth of the rate of 3 KB profiles, and many get
OVERLOADED. In the control they have 3 KB.

docs/reference/scripts.md: "A key does not count if the transaction only [...] writes up to 128 fields or members, and looks at none
of those replies. Then only a change to a field or a score that it overwrites makes it run again."

Cause: `TimeOrder::note_run` (core/redis/src/client/time_order.rs) checks the whole key's version if the old value has over
MAX_STAMP_BYTES, or the user may not read it. That brings back journal/bugs/clocks/timed-scripts-conflict.md."""

from __future__ import annotations

import time

from rig import CONTROL, Cluster, at_once, failed, judge, require

PLAYERS, SECONDS = 600, 5
SAVE = """
local time = redis.call('TIME')
redis.call('HMSET', KEYS[1], ARGV[1], time[1] .. time[2] .. ARGV[2])
redis.call('HMSET', KEYS[2], 'saved', 1)
"""


def saves(cluster: Cluster, key: str, size: int) -> tuple[int, int]:
    """How many were made, and how many were refused."""

    def play(player: int) -> list:
        client, replies = cluster.client(player % cluster.size), []
        while time.monotonic() < end:
            replies.append(client("EVAL", SAVE, 2, key, f"{cluster.tags[1]}{player}", player, "x" * size))
        return replies

    admin = cluster.client()
    for player in range(PLAYERS):
        admin.insist("HSET", key, player, "x" * size)
    end = time.monotonic() + SECONDS
    replies = [it for some in at_once(play, range(PLAYERS)) for it in some]
    return replies.count(None), sum(map(failed, replies))


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        usual, _ = saves(cluster, cluster.tags[0] + "small", 3000)
        made, refused = saves(cluster, cluster.tags[0] + "profiles", 3000 if CONTROL else 5000)
        require(made * 4 > usual, f"{made} saves were made and {refused} refused, against {usual} of 3 KB")


judge(check)
