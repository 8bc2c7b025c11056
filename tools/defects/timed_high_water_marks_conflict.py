"""600 players each run a script across two shards that raises one shared "last active" score to `TIME` with `ZADD GT`, and reads
nothing. Such writes commute, and can never take a time back. They now take turns, at about a tenth of the rate of the same script
with a member for each player, and some get OVERLOADED. In the control each player has a member.

journal/bugs/clocks/time-runs-back-after-removal.md: "The cost. None." The last release and 268ad088 run both at one rate.
journal/decisions/time-in-scripts.md leaves such writes unordered "so that many scripts can share a key".

The cause, now fixed: `reads_of_overwritten` (core/redis/src/client/time_order.rs) now checks every score that `ZADD` names, also under `GT`. That
brings back journal/bugs/clocks/timed-scripts-conflict.md. `ZREM` with `ZADD GT` is already ordered by the check for the removal."""

from __future__ import annotations

import time

from rig import CONTROL, Cluster, at_once, failed, judge, require

PLAYERS, SECONDS = 600, 5
TOUCH = """
local time = redis.call('TIME')
redis.call('ZADD', KEYS[1], 'GT', time[1] .. string.format('%06d', time[2]), ARGV[1])
redis.call('INCR', KEYS[2])
"""


def touches(cluster: Cluster, key: str, is_shared: bool) -> tuple[int, int]:
    """How many were made, and how many were refused."""

    def play(player: int) -> list:
        client, replies = cluster.client(player % cluster.size), []
        while time.monotonic() < end:
            replies.append(client("EVAL", TOUCH, 2, key, f"{cluster.tags[1]}{player}", "guild" if is_shared else player))
        return replies

    end = time.monotonic() + SECONDS
    replies = [it for some in at_once(play, range(PLAYERS)) for it in some]
    return replies.count(None), sum(map(failed, replies))


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        usual, _ = touches(cluster, cluster.tags[0] + "players", False)
        made, refused = touches(cluster, cluster.tags[0] + "guilds", not CONTROL)
        require(made * 4 > usual, f"{made} were made and {refused} refused, against {usual} with a member each")


judge(check)
