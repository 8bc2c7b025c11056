"""Nodes of 256 MiB hold 150 pairs of strings of 1 MB, which is far more than their caches. Clients write the same
mark into both strings of a pair in one block, in place or whole, give them lifetimes, and read both, while history is on and
nodes are killed. Every read must find the two alike, and no node may end by itself. A cache sheds the long strings of
keys that requests and intents pin (core/shard/src/mvcc/cache.rs), so each must load them again before it runs."""

import random
import time

from rig import Cluster, at_once, failed, judge, require

PAIRS, LENGTH, CLIENTS, SECONDS = 150, 1_000_000, 40, 25


def check():
    with Cluster(memory_mib=256) as cluster:
        client = cluster.client()
        for n in range(PAIRS):
            client.insist("MSET", f"a{n}", b"0" * LENGTH, f"b{n}", b"0" * LENGTH)
        client.insist("HISTORY", "ENABLE", 60)
        end, counts = time.monotonic() + SECONDS, [0, 0]

        def work(number):
            rng, client = random.Random(number), cluster.client(number % 3)
            while number == 0 and time.monotonic() < end - 8:
                time.sleep(6)
                node = rng.randrange(3)
                require(cluster.processes[node].poll() is None, "a node ended")
                cluster.stop(node)
                cluster.start(node)
            while time.monotonic() < end:
                n, mark = rng.randrange(rng.choice([4, PAIRS])), "%08d" % rng.randrange(10**8)
                name, *rest = rng.choice(
                    [("SETRANGE", 0, mark), ("APPEND", mark), ("EXPIRE", 9999), ("PERSIST",), ("SET", mark * 100_000)]
                    + [("GETRANGE", 0, 7), ("GETRANGE", -8, -1), ("GET",), ("STRLEN",), ("TYPE",)]
                )
                others = [("GETRANGE", f"a{rng.randrange(PAIRS)}", 0, 0) for _ in range(rng.randrange(3))]
                reply = client.block([(name, f"a{n}", *rest), (name, f"b{n}", *rest), *others])
                counts[failed(reply)] += 1
                if failed(reply):
                    time.sleep(0.05)
                else:
                    require(reply[0] == reply[1], f"{name} finds that the strings of a pair differ")

        at_once(work, range(CLIENTS))
        require(all(it.poll() is None for it in cluster.processes.values()), "a node ended")
        require(counts[False] > 0, "no block was answered")
        for n in range(PAIRS):
            require(len(set(client.insist("MGET", f"a{n}", f"b{n}"))) == 1, "the strings of a pair differ")


judge(check)
