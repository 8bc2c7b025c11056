"""Cluster clients of redis-py named all-keys fetch their maps, one from each node. Then a node joins whose cluster-mode
address is the lowest. They must still count and list every key once. In the control its address is the highest.

Cause: only the lowest address answered, whoever asked, and nothing made these clients fetch a new map."""

import redis

from listings import KEYS, ClusterMode
from rig import CONTROL, Broken, eventually, judge, require


class Growing(ClusterMode):
    def mode_port(self, node):
        return super().mode_port(node if CONTROL else (node + 1) % 4)


def check():
    with Growing(memory_mib=256) as cluster:
        cluster.settle()
        cluster.store_keys()
        clients = [redis.RedisCluster("127.0.0.1", cluster.mode_port(node), client_name="all-keys") for node in range(3)]
        cluster.start(3)
        eventually(30, lambda: len(cluster.status()["nodes"]) < 4 and "it is no member", "joining")

        def refusal():
            try:
                found = {(it.dbsize(), len(it.keys()), len(list(it.scan_iter()))) for it in clients}
            except redis.ResponseError as error:
                if "all-keys" in str(error):
                    raise Broken(f"a client with one master was told: {error}") from None
                return str(error)
            require(found == {(KEYS,) * 3}, f"of {KEYS} keys, DBSIZE, KEYS and SCAN found {found}")
            return None

        eventually(20, refusal, "after the join")


judge(check)
