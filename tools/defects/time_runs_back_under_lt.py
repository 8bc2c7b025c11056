"""Three game servers note when a player was first seen, by a script across shards that calls `ZADD seen LT now player`. Time never runs
back along the commits on a score, so once a score is stored no later script can lower it. Each server reads the score back after its
own script, and all must see the same one. One server's call has more work to do. All clocks are right, and nothing fails. In the control the script also reads the score.

docs/reference/scripts.md: `TIME` "is never earlier than the time that those were told", and "a change to a field or a score that it
overwrites or removes makes it run again".

The cause, now fixed: `reads_of_overwritten` (core/redis/src/client/time_order.rs) spares `ZADD GT` by `only.greater.is_none()`, which also spares
`ZADD LT`. That replaces a later time with an earlier one, and nothing else."""

import random
import threading
import time

from rig import CONTROL, Cluster, at_once, judge, require

SERVERS, PLAYERS = 3, 1000
STAMP = """
local time = redis.call('TIME')
local now = time[1] .. string.format('%%06d', time[2])
%s
for _ = 1, ARGV[2] do end
redis.call('ZADD', KEYS[1], 'LT', now, ARGV[1])
redis.call('INCR', KEYS[2])
return now
""" % ("local before = redis.call('ZSCORE', KEYS[1], ARGV[1])" * CONTROL)


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        key, together = cluster.tags[0] + "seen", threading.Barrier(SERVERS, timeout=30)

        def stamp(server: int) -> list[float]:
            client, scores = cluster.client(server % cluster.size), []
            for player in range(PLAYERS):
                together.wait()
                time.sleep(random.random() * 0.004 if server % 3 else 0)
                client.insist("EVAL", STAMP, 2, key, cluster.tags[1] + "count", player, 0 if server % 3 else 10000)
                scores.append(float(client.insist("ZSCORE", key, player)))
            return scores

        back = [max(it) - min(it) for it in zip(*at_once(stamp, range(SERVERS)), strict=False) if len(set(it)) > 1]
        require(not back, f"{len(back)} of {PLAYERS} stored times were replaced by earlier ones, by up to {max(back, default=0):.0f} µs")


judge(check)
