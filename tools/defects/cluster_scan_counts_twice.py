"""An audit through redis-py's cluster client, named all-keys, must find each coin once among six nodes. That must hold
when its master has died and come back, both for a client that saw it die and for one that was idle."""

import redis

from rig import Cluster, eventually, judge, require

WALLETS = 500


class ClusterMode(Cluster):
    def flags(self, node):
        return super().flags(node) | {"--cluster-listen": f"127.0.0.1:{self.mode_port(node)}"}

    def mode_port(self, node):
        return self.port + 30 + node


def auditor(cluster):
    seeds = [redis.cluster.ClusterNode("127.0.0.1", cluster.mode_port(node)) for node in range(6)]
    return redis.RedisCluster(startup_nodes=seeds, client_name="all-keys", dynamic_startup_nodes=False)


def audit(client):
    coins = sum(int(client.get(key)) for key in client.scan_iter("wallet:*", count=100))
    require(coins == 100 * WALLETS, f"the scan found {coins} coins of {100 * WALLETS}")
    for masters in client.PRIMARIES, None:
        counted = client.dbsize(target_nodes=masters)
        listed = len(client.keys("*", target_nodes=masters))
        require(counted == listed == WALLETS, f"DBSIZE found {counted} keys and KEYS {listed}")


def check():
    with ClusterMode(size=6, memory_mib=256) as cluster:
        cluster.settle()
        client = auditor(cluster)
        for player in range(WALLETS):
            client.set(f"wallet:{player}", 100)
        idle = auditor(cluster)
        audit(client)

        master = client.get_default_node().port - cluster.mode_port(0)
        other = (master + 1) % 6
        cluster.stop(master)

        def fails():
            try:
                audit(client)
            except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
                return str(error)
            return None

        eventually(30, fails, "with a node dead")
        cluster.start(master)
        eventually(60, lambda: cluster.unhealthy(other), "after its return")
        audit(client)
        audit(idle)


judge(check)
