"""Eight jobs each pipeline 4,000 grants of 100 coins, and replace a 4 KB profile beside each grant. They use
redis-py with its default settings, so they read no reply until they have sent everything, and silently send
the whole pipeline again if the node hangs up. The nodes have 512 MiB.

Every grant that was answered with a number must have been made exactly once, and nine in ten must be made."""

import redis

from rig import PORT, Cluster, at_once, judge, require

JOBS, PLAYERS, PROFILE = 8, 4000, "x" * 4000


def grant(job):
    pipeline = redis.Redis("127.0.0.1", PORT).pipeline(transaction=False)
    for player in range(PLAYERS):
        pipeline.incrby(f"wallet:{job}:{player}", 100)
        pipeline.getset(f"profile:{job}:{player}", PROFILE)
    try:
        return sum(isinstance(reply, int) for reply in pipeline.execute(raise_on_error=False))
    except redis.RedisError:
        return 0


def check():
    with Cluster(memory_mib=512) as cluster:
        client = cluster.client()
        for job in range(JOBS):
            for first in range(0, PLAYERS, 100):
                client.insist("MSET", *[it for n in range(first, first + 100) for it in (f"profile:{job}:{n}", PROFILE)])
        answered = sum(at_once(grant, range(JOBS)))
        wallets = [client.insist("MGET", *[f"wallet:{job}:{n}" for n in range(PLAYERS)]) for job in range(JOBS)]
        balances = [int(balance or 0) for of_job in wallets for balance in of_job]
        overpaid = sum(balance > 100 for balance in balances)
        require(
            overpaid == 0 and sum(balances) == 100 * answered and answered >= 0.9 * len(balances),
            f"{answered} of {len(balances)} grants were answered, and {overpaid} wallets were overpaid",
        )


judge(check)
