"""A cluster-mode client fetches its map while a node is down, and is idle while that node returns and the
others restart. Its next scan must find every key, or fail. The control fetches the map again first."""

import redis

from rig import CONTROL, Cluster, eventually, judge, require

KEYS = 100


class ClusterMode(Cluster):
    def flags(self, node):
        return super().flags(node) | {"--cluster-listen": f"127.0.0.1:{self.port + 30 + node}"}

    def lister(self, via):
        return self.client(30 + via).insist("CLUSTER", "SLOTS")[0][2][1] - self.port - 30


def check():
    with ClusterMode(memory_mib=256) as cluster:
        cluster.settle()
        cluster.client().insist("MSET", *(word for number in range(KEYS) for word in (f"key{number}", 1)))
        absent = cluster.lister(0)
        other = (absent + 1) % 3
        cluster.stop(absent)
        port = cluster.port + 30 + other
        eventually(30, lambda: len(redis.RedisCluster("127.0.0.1", port).get_primaries()) != 2, "without a node")
        idle = redis.RedisCluster("127.0.0.1", port)
        cluster.start(absent)
        cluster.settle()
        for _ in range(6):
            if (lister := cluster.lister(absent)) != absent:
                cluster.stop(lister)
                eventually(30, lambda gone=lister: cluster.lister(absent) == gone, "without the master of slot 0")
                cluster.start(lister)
                cluster.settle()
        if CONTROL:
            idle.nodes_manager.initialize()
        try:
            found = len(list(idle.scan_iter()))
        except redis.RedisError:
            return
        require(found == KEYS, f"the scan found {found} keys of {KEYS}")


judge(check)
