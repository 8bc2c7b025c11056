"""In a cluster of 66 nodes, the three that hold one shard have their volumes copied. A trade then commits between that
shard and one on other nodes, and the rest are copied. All are rolled back, and the machines reboot. The nodes of the
later shard must say why they refuse, and no read may see half of the trade.

Above 64 members, a node kept only the counts of the nodes with which it shared a group, and took the others to have
lost nothing. The control cuts the power and rolls nothing back, after which the cluster must serve by itself."""

from many_nodes import own_network
from rig import CONTROL, SetUpFailed, eventually, failed, judge, require
from staggered_in_place import Bank
from staggered_volumes import REFUSAL


class Fleet(Bank):
    def peer_port(self, node):
        return self.port + 1000 + node

    def flags(self, node):
        return {**super().flags(node), "--join": f"127.0.0.1:{self.peer_port(0)}"}


def check():
    own_network()
    with Fleet(size=66, shards=22, memory_mib=128) as bank:
        bank.open_wallets()
        holders = {wallet: set(bank.locate(wallet)[2]) for wallet in bank.wallets}
        # The payer's nodes go back with all that share a shard with them, so that no neighbour is later.
        payer = bank.wallets[-1]
        early = set(holders[payer])
        for _ in holders:
            early = early.union(*(nodes for nodes in holders.values() if nodes & early))
        payee = next((wallet for wallet in reversed(holders) if not holders[wallet] & early), None)
        if not payee:
            raise SetUpFailed("no two shards are on different nodes")
        later = min(holders[payee])
        bank.snapshot(*early)
        for trade in "first", "second":
            bank.client(later).insist("TXN", payee + trade, "ADD", payer, -100, "ADD", payee, 100)
        bank.switch_off(*bank.nodes)
        for node in () if CONTROL else early:
            bank.roll_back_volume(node, bank.root / f"copy{node}")
        bank.start(*bank.nodes)
        if CONTROL:
            return bank.require_whole()

        def unrefused():
            if not failed(reply := bank.client(later)("MGET", payer, payee)):
                require(sum(map(int, reply)) == 2000, f"two wallets of 1000 coins hold {reply}")
            verdict = bank.status(later).get("verdict", "")
            return (REFUSAL not in verdict or REFUSAL not in bank.log(later)) and f"status says {verdict:.70}"

        eventually(60, unrefused, "a later node does not refuse")


judge(check)
