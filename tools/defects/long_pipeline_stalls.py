"""A job pipelines 16,000 grants of 100 coins to an idle cluster, and reads and rewrites a 4 KB profile beside
each. redis-py takes no reply until it has sent all 64 MB. If the node stops reading for five seconds, it sends
the whole pipeline again.

The call must return, and every grant that was answered with a number must have been made exactly once."""

import redis

from rig import PORT, Cluster, judge, require

PLAYERS, PROFILE = 16_000, "x" * 4000


def check():
    with Cluster() as cluster:
        client = cluster.client()
        for first in range(0, PLAYERS, 100):
            client.insist("MSET", *[it for n in range(first, first + 100) for it in (f"profile:{n}", PROFILE)])
        pipeline = redis.Redis("127.0.0.1", PORT).pipeline(transaction=False)
        for player in range(PLAYERS):
            pipeline.incrby(f"wallet:{player}", 100).get(f"profile:{player}").set(f"profile:{player}", PROFILE)
        try:
            answered = sum(isinstance(reply, int) for reply in pipeline.execute(raise_on_error=False)[::3])
        except redis.RedisError:
            answered = None
        balances = [int(it or 0) for it in client.insist("MGET", *[f"wallet:{n}" for n in range(PLAYERS)])]
        overpaid = sum(balance > 100 for balance in balances)
        require(
            overpaid == 0 and balances.count(100) == answered,
            f"{answered} grants were answered, and {overpaid} of {PLAYERS} wallets were overpaid",
        )


judge(check)
