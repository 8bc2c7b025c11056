"""A leaderboard breaks ties in the usual way: the score is `points * 2^32 + (END - now)`, so whoever reached those points first is
ahead, and `ZADD GT` keeps a player's best. Three game servers report the same points for a player, by a script across shards. Time never
runs back along the commits on a score, so once it is stored no later script can raise it. Each server reads the score back after its own
script, and all must see the same one. One server's call has more work to do. All clocks are right, and nothing fails. In the control
the script also reads the score.

docs/reference/scripts.md: `TIME` "is never earlier than the time that those were told". It makes no exception for `GT`.

The cause, now fixed: the session spared `ZADD GT` its check, since raising a score takes no time back. That holds only if the score rises
with the time."""

import random
import threading
import time

from rig import CONTROL, Cluster, at_once, judge, require

SERVERS, PLAYERS = 3, 1000
REPORT = """
local time = redis.call('TIME')
local left = ARGV[3] - (time[1] * 1e6 + time[2])
%s
for _ = 1, ARGV[2] do end
redis.call('ZADD', KEYS[1], 'GT', 500 * 2^32 + left, ARGV[1])
redis.call('INCR', KEYS[2])
""" % ("local before = redis.call('ZSCORE', KEYS[1], ARGV[1])" * CONTROL)


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        keys, together = (cluster.tags[0] + "board", cluster.tags[1] + "games"), threading.Barrier(SERVERS, timeout=30)
        end = int((time.time() + 3600) * 1e6)

        def report(server: int) -> list[float]:
            client, scores = cluster.client(server % cluster.size), []
            for player in range(PLAYERS):
                together.wait()
                time.sleep(random.random() * 0.004 if server else 0)
                client.insist("EVAL", REPORT, 2, *keys, player, 0 if server else 10000, end)
                scores.append(float(client.insist("ZSCORE", keys[0], player)))
            return scores

        back = [max(it) - min(it) for it in zip(*at_once(report, range(SERVERS)), strict=True) if len(set(it)) > 1]
        require(not back, f"{len(back)} of {PLAYERS} stored times were replaced by earlier ones, by up to {max(back, default=0):.0f} µs")


judge(check)
