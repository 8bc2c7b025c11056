"""A TXN has two scripts, each on one player's key: the first notes when an item left the seller, and the second when
it reached the buyer. The ID has the seller's tag.
All clocks are the same, and no two TXNs share a key. The second must not be told an earlier time than
the first. In f4bd482c they are told the same, and Redis never goes back. Now the item arrives before it has
left. In the control both keys are on one shard.

docs/reference/scripts.md: "Where this page is silent, scripts behave as in Redis 7"; P27: clauses run in order.

Cause: since b8c8dcd5 each leader gives the scripts of its own part of a transaction its own time (ScriptTime::renew)."""

import random

from rig import CONTROL, Cluster, at_once, judge, require

STAMP = """
local time = redis.call('TIME')
local now = time[1] * 1000000 + time[2]
redis.call('SET', KEYS[1], now)
return now
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()

        def trade(server):
            client, gaps = cluster.client(server % cluster.size), []
            for n in range(200):
                seller, buyer = random.sample(cluster.tags, 2)
                keys = f"left:{seller}{server}:{n}", f"arrived:{seller if CONTROL else buyer}{server}:{n}"
                clauses = [word for key in keys for word in ("EVAL", STAMP, 1, key, 0)]
                left, arrived = client.insist("TXN", f"trade:{seller}{server}:{n}", *clauses)[1]
                gaps.append(arrived - left)
            return gaps

        gaps = sum(at_once(trade, range(9)), [])
        require(
            min(gaps) >= 0,
            f"of 1800 TXNs {sum(map(bool, gaps))} had two times, and in {sum(it < 0 for it in gaps)} the time ran "
            f"back, by up to {-min(gaps)} microseconds",
        )


judge(check)
