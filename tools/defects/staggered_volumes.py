"""Each node's files are copied at another moment while transfers run, and the copies are started at new addresses as
the runbook says. Each node is frozen for its copy, as for a snapshot of its volume. If the copies serve, the coins must
add up. Otherwise `status` and the log must say why they do not, and every node must refuse each wallet for a minute.
--new-cluster changes none of that.
Copies that are made once every node has stopped must serve, and the control makes only those."""

import itertools
import random
import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, at_once, eventually, failed, judge, require

NODES = range(6)
REFUSAL = "COPIES FROM DIFFERENT MOMENTS"


class Copied(Machines):
    shift = 0

    def peer_port(self, node):
        return super().peer_port(node) + self.shift

    def copy(self, node):
        shutil.copytree(self.dir(node), self.root / f"copy{node}", ignore=shutil.ignore_patterns("BALLAST"))


def frozen_in_turn(cluster, trade):
    for node in NODES:
        trade()
        cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        cluster.copy(node)
        cluster.processes[node].send_signal(signal.SIGCONT)


def stopped_together(cluster, trade):
    trade()
    cluster.stop(*NODES, how=signal.SIGTERM)
    for node in NODES:
        cluster.copy(node)
    cluster.start(*NODES)
    trade()


def require_refusals(cluster, wallets, seconds):
    """Every node must stay up, and refuse each wallet in so many words whenever it is asked."""
    deadline = time.monotonic() + seconds

    def ask(node):
        client, is_last = cluster.client(node), False
        while not is_last:
            is_last = time.monotonic() > deadline
            for wallet in wallets:
                reply = client("GET", wallet)
                require(failed(reply) and reply.code == "UNAVAILABLE", f"node {node} answered {reply!r} for {wallet}")
            time.sleep(0.2)

    at_once(ask, range(cluster.size))


def restore(copy_all, *flags):
    with Copied(size=len(NODES), shards=12, memory_mib=256) as cluster:
        cluster.settle()
        wallets, ids = [tag + "w" for tag in cluster.tags], itertools.count()
        cluster.client().insist("MSET", *[word for key in wallets for word in (key, 1000)])

        def trade():
            client = cluster.client()
            for _ in range(30):
                (payer, payee), amount = random.sample(wallets, 2), random.randint(1, 50)
                client.insist("TXN", f"t{next(ids)}", "ADD", payer, -amount, "ADD", payee, amount)

        copy_all(cluster, trade)
        # The flag was once advised for machines that have not rebooted.
        (cluster.stop if flags else cluster.switch_off)(*NODES)
        for node in NODES:
            shutil.rmtree(cluster.dir(node))
            (cluster.root / f"copy{node}").rename(cluster.dir(node))
        cluster.shift = 10
        cluster.start(*NODES, extra=flags)

        def is_refused():
            return copy_all != stopped_together and REFUSAL in cluster.status().get("verdict", "")

        eventually(60, lambda: not is_refused() and cluster.unhealthy(), copy_all.__name__)
        if is_refused():
            require(REFUSAL in cluster.log(0), "the log does not say why the copies wait")
            require_refusals(cluster, wallets, 60)
        else:
            total = sum(map(int, cluster.client().insist("MGET", *wallets)))
            require(total == 12000, f"{copy_all.__name__}: the wallets hold {total} of 12000 coins")


def restore_each(in_turn):
    for flags in () if CONTROL else ([], ["--new-cluster", "restored"]):
        restore(in_turn, *flags)
    restore(stopped_together)


if __name__ == "__main__":
    judge(lambda: restore_each(frozen_in_turn))
