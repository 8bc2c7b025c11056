"""One sale that waits for a lost shard stops every write to a leaderboard, a set and an outbox on a healthy shard.

Two of five nodes freeze and are then killed, so that one shard has no majority. A sale that is decided there has already placed its
intents on a healthy shard, whose leader does not change: one member of a sorted set, one member of a set, and one
`RPUSH` clause. Other transactions, which need only healthy shards, then write OTHER members, and append.

They must commit (P6 "all other shards keep serving", N77, N78; hot-keys.md: "wait only for others on the same
member", "waits for no other append"; known-bugs.md admits this only after an election, and says that 8,000 more can append).
46479ff47 commits them. The control has the same outage and no such sale.

Cause: `await_precedents` (core/shard/src/txn/job/precedence.rs), which is new, parks each write to a shared collection as
a reader of the WHOLE key, unless all holders have its anchor. `Readers::queue` refuses that as `Blocked` while a holder
is stuck, which lasts as long as the outage.
"""

import itertools
import signal
import time

from rig import CONTROL, Cluster, Skipped, brief, failed, judge, require


def check():
    with Cluster(size=5, shards=15, memory_mib=256) as cluster:
        cluster.settle()
        places = {tag: cluster.locate(tag)[1:] for tag in cluster.tags}
        for lost, healthy in itertools.permutations(places, 2):
            leader, holders = places[lost]
            down = [leader, next(node for node in holders if node != leader)]
            if places[healthy][0] not in down and len(set(down) & set(places[healthy][1])) < 2:
                break
        else:
            raise Skipped("no two such shards")
        via = places[healthy][0]
        client = cluster.client(via)
        board, club, outbox = (healthy + name for name in ("board", "club", "outbox"))

        def writes(member):
            return [("ZINCRBY", board, 1, member), ("SADD", club, member), ("RPUSH", outbox, member)]

        for member in ("first", "second", "third"):
            client.insist("TXN", healthy + member, *itertools.chain(*writes(member)))
        client.insist("SET", lost + "receipt", "none")
        for node in down:
            cluster.processes[node].send_signal(signal.SIGSTOP)
        if not CONTROL:
            sale = client("TXN", lost + "sale", "SET", lost + "receipt", "x" * 3000, *itertools.chain(*writes("ann")))
            if not failed(sale):
                raise Skipped("the sale was answered")
        cluster.stop(*down)
        time.sleep(8)
        if not CONTROL and not failed(client("ZSCORE", board, "ann")):
            raise Skipped("the sale left no intent")
        require(cluster.locate(healthy, via)[1] == via, "the healthy shard's leader has changed")
        client.insist("SET", healthy + "other", 1)
        refused = []
        for number in range(2):
            for write in writes(f"bob{number}"):
                reply = client("TXN", f"{healthy}{write[0]}{number}", *write)
                refused += [f"{write[0]} {brief(reply)}"] * failed(reply)
        require(not refused, f"8 s into the outage, {len(refused)} of 6 writes to other members of healthy keys are refused: {refused}")


judge(check)
