"""`import --follow` copies a trade into a cluster of three while one node is down. The other two are then lost, and `recover`
rebuilds the shards from the first. The import waits that out, and at the switch it exits with 0 and says that "the cluster now
has every key that Redis has". But the cluster has the wallet from before the trade, a sword that Redis has deleted, and none of
the new keys. Redis still had all of it, and is what the operator now retires. The control keeps the survivor running.

Promise (P181): "If `import --follow` exits with 0, the cluster has every write that Redis took before the signal".
docs/operate/import.md: exit code 0 means that "Everything was copied and verified".

Cause: after its first round the import compares only the keys that Redis has announced since (`run_rounds` in
shell/cli/src/import.rs), and `Target` never asks whether a shard has been rebuilt. `backup` and `restore` both do."""

from lost_imports import recover_without_trade, switch
from old_redis import Import, Redis
from rig import PORT, Cluster, judge


def check():
    with Cluster(3, 3, 512) as cluster, Redis(PORT + 40) as redis:
        cluster.settle()
        redis("MSET", "wallet", 100, "sword", 1)
        with Import(cluster, redis.url(), "--follow") as follower:
            follower.wait_until_following()
            recover_without_trade(cluster, redis)
            switch(cluster, redis, follower)


judge(check)
