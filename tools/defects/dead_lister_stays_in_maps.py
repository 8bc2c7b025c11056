"""Five nodes have four shards, and the one with the lowest cluster-mode address is killed. Every shard keeps its
majority, so a new redis-py cluster client with its default settings must read every key and load a script, and one
named all-keys must read a key. None of them lists anything. The control kills the highest address.

docs/clients.md: a cluster client leaves a dead node once it has fetched a new map.

Cause: with fewer shards than nodes, `live_nodes` (core/model/src/messages/placement/topology.rs) takes a node for live
unless it is in `exited`. A frozen node never is, and `set_map` (core/node/src/client_routes.rs) forgets a killed one at
the first map after 5 s. `live_lister` (core/redis/src/commands/cluster.rs) then gives the dead node slot 0, makes it
redis-py's one master, and shows it alone to clients named all-keys."""

import itertools
import time

import redis
from redis.crc import key_slot

from listings import ClusterMode
from rig import CONTROL, eventually, judge

KEY = next(key for number in itertools.count() if key_slot(key := b"wallet:%d" % number) == 0)


def failures(port):
    seen = []
    for label, name, use in [
        ("GET in slot 0", None, lambda client: client.get(KEY)),
        ("PING", None, lambda client: client.ping()),
        ("SCRIPT LOAD", None, lambda client: client.script_load("return 1")),
        ("any GET by all-keys", "all-keys", lambda client: client.get("other")),
    ]:
        try:
            use(redis.RedisCluster("127.0.0.1", port, client_name=name))
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            seen.append(f"{label} gets {type(error).__name__}")
    return ", ".join(seen)


def check():
    with ClusterMode(size=5, shards=4, memory_mib=256) as cluster:
        cluster.settle()
        cluster.client().insist("MSET", KEY, 100, "other", 100)
        cluster.stop(4 if CONTROL else 0)
        time.sleep(20)
        cluster.client(1).insist("MGET", KEY, "other")
        eventually(15, lambda: failures(cluster.port + 31), "20 s after one node of five died")


judge(check)
