"""Three healthy nodes are in three zones, and `leader-zones` prefers two, leaving out that of the lowest cluster-mode
address. A new redis-py cluster client named all-keys must count the keys from any seed.
The control leaves out another zone.

What must hold: P149.

Cause: `live_lister` (core/redis/src/commands/cluster.rs) takes a node that leads nothing for dead, so maps lead to
another, which refuses, and advises the name that the client already has."""

import time

import redis

from listings import KEYS, ClusterMode
from rig import CONTROL, SetUpFailed, eventually, judge, require


class Zoned(ClusterMode):
    def flags(self, node):
        return super().flags(node) | {"--zone": f"z{node}"}


def refusals(cluster):
    seen = []
    for seed in range(3):
        try:
            client = redis.RedisCluster("127.0.0.1", cluster.port + 30 + seed, client_name="all-keys")
            found = len(list(client.scan_iter()))
            require(found == KEYS, f"a scan found {found} keys of {KEYS}")
        except redis.ResponseError:
            seen.append(seed)
    return seen and f"SCAN is refused for these seeds: {seen}"


def check():
    with Zoned(memory_mib=256) as cluster:
        cluster.settle()
        cluster.store_keys()
        done = cluster.command("leader-zones", "z0,z1" if CONTROL else "z1,z2")
        if done.returncode:
            raise SetUpFailed(done.stdout)
        eventually(40, lambda: all(it["leaders"] for it in cluster.status()["nodes"]) and "all lead", "moving leaders")
        time.sleep(5)
        eventually(20, cluster.unhealthy, "after the move")
        eventually(20, lambda: refusals(cluster), "in a healthy cluster")


judge(check)
