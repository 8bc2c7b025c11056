"""redis-py sends a long pipeline of grants to the cluster-mode port, slowly. The first commit, and then the node is
cut off, and closes that port while the rest are still on their way. If the node hung up now, redis-py would send the
whole pipeline again. The call must return with a reply for each command, and no wallet may be paid twice."""

import threading
import time

import redis

from overtaken_redirect import RoutingCluster, cut_off_first_node, mend
from rig import judge, require

PLAYERS = 3000


class Slow(redis.Connection):
    """Sends a piece of a pipeline each tenth of a second, as a slow link would."""

    def send_packed_command(self, command, check_health=True):
        for piece in command:
            super().send_packed_command([piece], check_health)
            time.sleep(0.1)


def check():
    with RoutingCluster(memory_mib=512) as cluster:
        cluster.settle()
        pool = redis.ConnectionPool(Slow, host="127.0.0.1", port=cluster.cluster_port(0))
        pipeline = redis.Redis(connection_pool=pool).pipeline(transaction=False)
        wallets = [f"wallet:{player:0200}" for player in range(PLAYERS)]
        for wallet in wallets:
            pipeline.incrby(wallet, 100)
        cut = threading.Timer(2, cut_off_first_node, [cluster])
        cut.start()
        try:
            replies = pipeline.execute(raise_on_error=False)
        except redis.RedisError as error:
            require(False, f"the pipeline was cut short: {error}")
        require(not cut.is_alive(), "the port was still open when the pipeline ended")
        mend(cluster)
        balances = [int(balance or 0) for balance in cluster.client(1).insist("MGET", *wallets)]
        require(replies[0] == 100 and max(balances) == 100, f"the fullest wallet holds {max(balances)}")


judge(check)
