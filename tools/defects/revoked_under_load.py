"""Two shops trade on the same few wallets, through every node. Users are edited all the while, and one
shop is deleted and made again, over and over. The other shop has lost no right, so none of its trades
may fail or take over a second, and the wallets must hold exactly what the receipts say."""

import itertools
import random
import time

from rig import CONTROL, Cluster, at_once, brief, failed, judge, require

SECONDS = 15
MAKE_RIVAL = ("ACL", "SETUSER", "rival", "on", "nopass", "~*", "+@read", "+@write")


class TwoThreads(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--threads": 2}


def check():
    with TwoThreads(memory_mib=512) as cluster:
        cluster.settle()
        wallets, ids = [f"{tag}wallet" for tag in cluster.tags], itertools.count()
        admin, end = cluster.client(), time.monotonic() + SECONDS
        admin.insist(*MAKE_RIVAL)
        paid, doubtful, errors, slowest = [], [], [], [0]

        def trade(node, is_rival):
            client = cluster.client(node)
            while time.monotonic() < end:
                if is_rival and not client.socket and failed(client("AUTH", "rival", "any")):
                    client.close()
                    time.sleep(0.02)
                    continue
                name, (payer, payee), began = f"order{next(ids)}", random.sample(wallets, 2), time.monotonic()
                order = ("TXN", name, "IF", payer, "GE", -(10**9), "ADD", payer, -1, "ADD", payee, 1)
                reply = client(*order)
                if failed(reply):
                    doubtful.append((name, payer, payee))
                elif reply[0] in ("committed", b"committed"):
                    paid.append((payer, payee))
                if not is_rival:
                    slowest[0] = max(slowest[0], time.monotonic() - began)
                    errors.extend([brief(reply)] * failed(reply))

        def edit():
            while time.monotonic() < end:
                time.sleep(0.7)
                admin.insist("ACL", "DELUSER", "nobody" if CONTROL else "rival")
                admin.insist(*MAKE_RIVAL)

        admin.insist("MSET", *[word for wallet in wallets for word in (wallet, 0)])
        jobs = [lambda n=n: trade(n % 3, n >= 3) for n in range(12)]
        at_once(lambda job: job(), [edit, *jobs])
        for name, *pair in doubtful:
            if admin.insist("OUTCOME", name)[0] in ("committed", b"committed"):
                paid.append(pair)
        expected = [sum((payee == it) - (payer == it) for payer, payee in paid) for it in wallets]
        found = [int(it) for it in admin.insist("MGET", *wallets)]
        require(paid and found == expected, f"the wallets hold {found}, and the receipts say {expected}")
        require(
            not errors and slowest[0] < 1,
            f"{len(errors)} of the other shop's trades failed {sorted(set(errors))}, and one took {slowest[0]:.1f} s",
        )


judge(check)
