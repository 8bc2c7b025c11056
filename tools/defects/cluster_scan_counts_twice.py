"""An audit through redis-py's cluster client must find each coin once among six nodes. That must hold
when its master has died and come back, both for a client that saw it die and for one that was idle.
While it is dead, and by a map from that time, the audit may be sent to the ordinary port, where it must hold."""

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
    for masters in client.PRIMARIES, None:
        counted = client.dbsize(target_nodes=masters)
        listed = len(client.keys("*", target_nodes=masters))
        require(counted == listed == WALLETS, f"DBSIZE found {counted} keys and KEYS {listed}")


def audit_or_obey(client, ordinary):
    try:
        audit(client)
    except redis.ResponseError as error:
        if "an ordinary port" not in str(error):
            raise
        found = len(list(ordinary.scan_iter())), ordinary.dbsize(), len(ordinary.keys())
        require(found == (WALLETS,) * 3, f"on the ordinary port, SCAN, DBSIZE and KEYS found {found}")


def check():
    with ClusterMode(size=6, memory_mib=256) as cluster:
        cluster.settle()
        client = redis.RedisCluster("127.0.0.1", cluster.mode_port(0))
        for player in range(WALLETS):
            client.set(f"wallet:{player}", 100)
        idle = redis.RedisCluster("127.0.0.1", cluster.mode_port(0))
        audit(client)

        master = client.get_default_node().port - cluster.mode_port(0)
        other = (master + 1) % 6
        ordinary = redis.Redis("127.0.0.1", cluster.port + other)
        cluster.stop(master)

        def fails():
            try:
                audit_or_obey(client, ordinary)
            except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
                return str(error)
            return None

        eventually(30, fails, "with a node dead")
        cluster.start(master)
        eventually(60, lambda: cluster.unhealthy(other), "after its return")
        audit_or_obey(client, ordinary)

        def lacks_master():
            client.nodes_manager.initialize()
            return [node.port for node in client.get_primaries()] != [cluster.mode_port(master)] and "it is not the master"

        eventually(60, lacks_master, "in a new map")
        audit(client)
        audit(idle)


judge(check)
