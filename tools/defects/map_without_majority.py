"""Among nine nodes, three of the shard map's five voters are killed. Every shard that still has a majority must go on
trading with the others, and a node that restarts meanwhile must take part again in the shards whose other two voters
serve. The control kills only two voters."""

import itertools
import time

from rig import CONTROL, Cluster, eventually, judge, require

SIZE = 9


def check():
    with Cluster(size=SIZE, shards=9, memory_mib=256) as cluster:
        cluster.settle()
        homes = {tag: set(cluster.locate(tag)[2]) for tag in cluster.tags}
        voters = [int(name.split(":")[1]) - cluster.port for name in cluster.status()["map"]["replicas"]]
        whole = next(nodes for nodes in homes.values() if len(set(voters) - nodes) >= 3)
        dead = [node for node in voters if node not in whole][: 2 if CONTROL else 3]
        restarted, stopped, via = whole
        ids = itertools.count()

        def trade(down):
            wallets = [tag + "wallet" for tag, nodes in homes.items() if len(nodes - down) >= 2]
            require(len(wallets) >= 2, "too few shards have a majority")
            client = cluster.client(via)
            for payer, payee in itertools.permutations(wallets, 2):
                client.insist("TXN", f"{payer}{next(ids)}", "ADD", payer, -1, "ADD", payee, 1)
            require(set(client.insist("MGET", *wallets)) == {b"0"}, "a trade took effect in part")

        cluster.stop(*dead)
        if not CONTROL:
            eventually(20, lambda: cluster.status(via)["map"]["leader"] and "the map has a leader", "after the kill")
        trade(set(dead))

        cluster.stop(restarted)
        trade({*dead, restarted})
        cluster.start(restarted)
        time.sleep(5)
        cluster.stop(stopped)
        trade({*dead, stopped})


judge(check)
