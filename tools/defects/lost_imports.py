"""What the scripts share in which a cluster loses a trade that `import --follow` has copied."""

import time

from old_redis import Import, Redis, wait_for
from rig import CONTROL, Cluster, SetUpFailed, require

KEYS = ["wallet", "sword", *(f"item:{number}" for number in range(100))]


def trade(cluster: Cluster, redis: Redis) -> None:
    redis.client.block([("INCRBY", "wallet", 50), ("DEL", "sword"), *[("SET", key, 1) for key in KEYS[2:]]])
    wait_for(30, lambda: cluster.client(1)("MGET", *KEYS) == redis("MGET", *KEYS), "the trade to be copied")


def recover_without_trade(cluster: Cluster, redis: Redis) -> None:
    """The first node misses the trade, except in a control, and the shards are then rebuilt from it."""
    if not CONTROL:
        cluster.stop(0)
    trade(cluster, redis)
    time.sleep(3)
    cluster.stop(1, 2)
    if not CONTROL:
        cluster.start(0)
    time.sleep(2)
    done = cluster.command("recover", "--lost", f"{cluster.address(1)},{cluster.address(2)}", "--accept-data-loss")
    if done.returncode:
        raise SetUpFailed(f"recover said {done.stdout.strip()[-200:]!r}")


def switch(cluster: Cluster, redis: Redis, follower: Import, admissions: tuple[int, ...] = (1,)) -> int:
    """Ends the import, and returns its exit code, which must be among the admissions if any key differs."""
    redis("SET", "later", 1)
    code = follower.switch()
    copies = cluster.client().insist("MGET", *KEYS)
    wrong = sum(copy != value for copy, value in zip(copies, redis("MGET", *KEYS), strict=True))
    require(code in admissions or not wrong, f"exit code {code}, and {wrong} of {len(KEYS)} keys differ: {follower.last_line()}")
    return code
