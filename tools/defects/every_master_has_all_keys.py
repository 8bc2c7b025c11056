"""A cluster-mode client that asks every leader, as go-redis does in ForEachMaster, must count each key once.
The control asks one node."""

from rig import CONTROL, Cluster, judge, require

KEYS = 100


class ClusterMode(Cluster):
    def flags(self, node):
        return super().flags(node) | {"--cluster-listen": f"127.0.0.1:{self.port + 30 + node}"}


def check():
    with ClusterMode(memory_mib=256) as cluster:
        cluster.settle()
        cluster.client().insist("MSET", *(word for number in range(KEYS) for word in (f"key{number}", 1)))
        ports = sorted({master[1] for _, _, master, *_ in cluster.client(30).insist("CLUSTER", "SLOTS")})
        counted = sum(cluster.client(port - cluster.port).insist("DBSIZE") for port in ports[: 1 if CONTROL else None])
        require(counted == KEYS, f"the masters counted {counted} keys of {KEYS}")


judge(check)
