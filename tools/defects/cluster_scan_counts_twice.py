"""An audit through a cluster-mode client must find each coin once, whichever nodes the client takes
for masters. redis-py takes one among three nodes and two among six. The same must hold for a client
that asks every leader, and after the node that answers for all keys has died and come back."""

import redis

from rig import Cluster, eventually, judge, require

WALLETS = 500


class ClusterMode(Cluster):
    def flags(self, node):
        return super().flags(node) | {"--cluster-listen": f"127.0.0.1:{self.mode_port(node)}"}

    def mode_port(self, node):
        return self.port + 30 + node


def audit(client):
    coins = sum(int(client.get(key)) for key in client.scan_iter("wallet:*", count=100))
    require(coins == 100 * WALLETS, f"the scan found {coins} coins of {100 * WALLETS}")
    leaders = {master[0].name: master[0] for master in client.nodes_manager.slots_cache.values()}
    for masters in client.PRIMARIES, list(leaders.values()):
        counted = client.dbsize(target_nodes=masters)
        listed = len(client.keys("*", target_nodes=masters))
        require(counted == listed == WALLETS, f"DBSIZE found {counted} keys and KEYS {listed}")


def check():
    with ClusterMode(size=6, memory_mib=256) as cluster:
        cluster.settle()
        client = redis.RedisCluster("127.0.0.1", cluster.mode_port(0))
        for player in range(WALLETS):
            client.set(f"wallet:{player}", 100)
        audit(client)

        lister = client.get_default_node().port - cluster.mode_port(0)
        other = (lister + 1) % 6
        cluster.stop(lister)

        def fails():
            try:
                audit(client)
            except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
                return str(error)
            return None

        eventually(30, fails, "with a node dead")
        cluster.start(lister)
        eventually(60, lambda: cluster.unhealthy(other), "after its return")
        audit(client)


judge(check)
