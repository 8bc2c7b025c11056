"""The only client of an idle cluster sends 10,000 pairs of GET and SET as one redis-py pipeline, 30 times.
redis-py writes pieces of about 6 KB that end with whole commands, which a node could take for the writes of
many callers on a shared connection.

A bulk load must be slowed down, and none of it refused."""

import redis
import redis.backoff
import redis.retry

from rig import PORT, Cluster, judge, require

ROUNDS, PLAYERS, PROFILE = 30, 10_000, "x" * 1000


def refusals():
    never = redis.retry.Retry(redis.backoff.NoBackoff(), 0)
    with redis.Redis("127.0.0.1", PORT, retry=never, socket_timeout=30, protocol=2) as client:
        pipeline = client.pipeline(transaction=False)
        for player in range(PLAYERS):
            pipeline.get(f"profile:{player}").set(f"profile:{player}", PROFILE)
        return sum(isinstance(reply, Exception) for reply in pipeline.execute(raise_on_error=False))


def check():
    with Cluster() as cluster:
        for first in range(0, PLAYERS, 100):
            pairs = [it for n in range(first, first + 100) for it in (f"profile:{n}", PROFILE)]
            cluster.client().insist("MSET", *pairs)
        refused = [count for _ in range(ROUNDS) if (count := refusals())]
        require(not refused, f"{len(refused)} of {ROUNDS} pipelines had commands refused: {refused}")


judge(check)
