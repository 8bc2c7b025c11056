"""`import --follow` copies a trade into a cluster of three while one node is down. The other two are then lost, and `recover`
rebuilds the shards from the first. The import waits that out, and at the switch it exits with 0 and says that "the cluster now
has every key that Redis has". But the cluster has the wallet from before the trade, a sword that Redis has deleted, and none of
the new keys. Redis still had all of it, and is what the operator now retires. The control keeps the survivor running.

Promise (P181): "If `import --follow` exits with 0, the cluster has every write that Redis took before the signal".
docs/operate/import.md: exit code 0 means that "Everything was copied and verified".

Cause: after its first round the import compares only the keys that Redis has announced since (`run_rounds` in
shell/cli/src/import.rs), and `Target` never asks whether a shard has been rebuilt. `backup` and `restore` both do."""

import time

from old_redis import Import, Redis, wait_for
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require

KEYS = ["wallet", "sword", *(f"item:{number}" for number in range(100))]


def check():
    with Cluster(3, 3, 512) as cluster, Redis(PORT + 40) as redis:
        cluster.settle()
        redis("MSET", "wallet", 100, "sword", 1)
        with Import(cluster, redis.url(), "--follow") as follower:
            follower.wait_until_following()
            if not CONTROL:
                cluster.stop(0)
            redis.client.block([("INCRBY", "wallet", 50), ("DEL", "sword"), *[("SET", key, 1) for key in KEYS[2:]]])
            wait_for(30, lambda: cluster.client(1)("MGET", *KEYS) == redis("MGET", *KEYS), "the trade to be copied")
            time.sleep(3)
            cluster.stop(1, 2)
            if not CONTROL:
                cluster.start(0)
            time.sleep(2)
            done = cluster.command("recover", "--lost", f"{cluster.address(1)},{cluster.address(2)}", "--accept-data-loss")
            if done.returncode:
                raise SetUpFailed(f"recover said {done.stdout.strip()[-200:]!r}")
            redis("SET", "later", 1)
            code = follower.switch()
            copies = cluster.client().insist("MGET", *KEYS)
            wrong = sum(copy != value for copy, value in zip(copies, redis("MGET", *KEYS), strict=True))
            require(code == 1 or not wrong, f"exit code {code}, and {wrong} of {len(KEYS)} keys differ: {follower.last_line()}")


judge(check)
