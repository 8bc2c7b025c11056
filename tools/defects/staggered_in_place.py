"""Each node is frozen in turn for a snapshot of its volume, with transfers in between. All the volumes are then rolled back
where they are, so that addresses and fingerprints stay, and the machines reboot. If the cluster serves, the coins must add up.
Otherwise `status` must say why it does not, after a restart too, and --accept-partial-transactions must end the refusal.
Snapshots of one moment are a power cut and must serve, and the control takes only those."""

import itertools
import random
import signal
import time

from rig import CONTROL, eventually, judge, require
from staggered_volumes import REFUSAL, Copied, require_refusals


class Bank(Copied):
    def open_wallets(self):
        self.settle()
        self.nodes, self.ids = range(self.size), itertools.count()
        self.wallets = [tag + "w" for tag in self.tags]
        self.client().insist("MSET", *[word for key in self.wallets for word in (key, 1000)])

    def trade(self):
        client = self.client()
        for _ in range(30):
            (payer, payee), amount = random.sample(self.wallets, 2), random.randint(1, 50)
            client.insist("TXN", f"t{next(self.ids)}", "ADD", payer, -amount, "ADD", payee, amount)

    def snapshot(self, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        for node in nodes:
            self.copy(node)
        for node in nodes:
            self.processes[node].send_signal(signal.SIGCONT)

    def roll_back(self):
        self.switch_off(*self.nodes)
        for node in self.nodes:
            self.roll_back_volume(node, self.root / f"copy{node}")

    def is_refused(self):
        return REFUSAL in self.status().get("verdict", "")

    def require_whole(self):
        eventually(60, self.unhealthy, "the snapshots")
        total, coins = sum(map(int, self.client().insist("MGET", *self.wallets))), 1000 * len(self.wallets)
        require(total == coins, f"a healthy cluster holds {total} of {coins} coins")

    def require_whole_or_refused(self):
        eventually(60, lambda: not self.is_refused() and self.unhealthy(), "the snapshots")
        if not self.is_refused():
            return self.require_whole()
        time.sleep(2)
        require(any(REFUSAL in self.log(node) for node in self.nodes), "no log says why the snapshots wait")
        require_refusals(self, self.wallets, 0)


def staggered(size):
    with Bank(size=size, shards=2 * size, memory_mib=256) as bank:
        bank.open_wallets()
        for node in bank.nodes:
            bank.trade()
            bank.snapshot(node)
        bank.roll_back()
        for _ in range(2):
            bank.start(*bank.nodes)
            bank.require_whole_or_refused()
            bank.stop(*bank.nodes)
        # From five nodes up, the shard map may itself know that some of the disks are old.
        if size < 5:
            for flags in ["--accept-partial-transactions"], []:
                bank.start(*bank.nodes, extra=flags)
                eventually(60, bank.unhealthy, "snapshots that were accepted")
                bank.trade()
                bank.switch_off(*bank.nodes)


def check():
    for size in () if CONTROL else (4, 5):
        staggered(size)
    with Bank(size=5, shards=10, memory_mib=256) as bank:
        bank.open_wallets()
        bank.trade()
        bank.snapshot(*bank.nodes)
        bank.trade()
        bank.roll_back()
        bank.start(*bank.nodes)
        bank.require_whole()


if __name__ == "__main__":
    judge(check)
