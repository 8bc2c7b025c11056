"""A script looks at no reply and draws no number, but pays whichever payee `next` gives first from a table whose keys are tables. Its user
may write only one of the two. A node is frozen with the first copies of 30 such TXNs. Their resends through another node get NOPERM in
some cases, which a stock client takes for final. The node wakes, and those first copies must not pay. The control's keys are strings.

A program that follows the last release's documents must keep working, and P4. That release made the failure the ID's outcome.

The cause: `may_go_otherwise` (core/redis/src/commands/scripts/calls.rs) took such a run to rest on its request and rights alone. But
the order of keys that are tables or functions, and `tostring` of one, depend on addresses, which differ from run to run."""

import signal
import time

from rig import CONTROL, Cluster, judge, require, transient

COPIES = 30
PAYEES = "{a = ARGV[1], b = ARGV[2]}" if CONTROL else "{[{}] = ARGV[1], [{}] = ARGV[2]}"
PAY = f"local _, payee = next({PAYEES}) redis.call('INCRBY', payee, 30)"


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        admin, node = cluster.client(1), cluster.processes[0]
        admin.insist("ACL", "SETUSER", "game", "on", ">s3cret", "~shop:*", "+@all")
        time.sleep(1)
        other, firsts = cluster.client(1), [cluster.client(0) for _ in range(COPIES)]
        for client in other, *firsts:
            client.insist("AUTH", "game", "s3cret")
        firsts[0].insist("TXN", "shop:first", "EVAL", PAY, 0, 2, "shop:warm", "shop:warm")
        payees = [(f"shop:ann{n}", "bank:bob")[:: 1 if n % 2 else -1] for n in range(COPIES)]
        orders = [("TXN", f"shop:order{n}", "EVAL", PAY, 0, 2, *payees[n]) for n in range(COPIES)]
        node.send_signal(signal.SIGSTOP)
        for client, order in zip(firsts, orders, strict=True):
            client.send([order])
        told, deadline = [], time.monotonic() + 30
        for order in orders:
            while transient(reply := other(*order)) and time.monotonic() < deadline:
                time.sleep(0.1)
            told.append(reply)
        node.send_signal(signal.SIGCONT)
        time.sleep(5)
        refused = [n for n, reply in enumerate(told) if not transient(reply) and reply[0] != b"committed"]
        paid = [n for n in refused if admin.insist("GET", f"shop:ann{n}")]
        require(not paid, f"{len(paid)} of {len(refused)} orders that were refused for good have paid")


judge(check)
