"""40 clients race to move a version on, by `IF a EQ n SET a n+1 HSET b f 1`, where `a` has the higher shard. The script alternates
between this build and $LAST_BINARY, and compares the winners in 2 s. Four more clients overwrite an unrelated hot key on `a`'s shard,
and one on a third. The control leaves those out.

Promise: hot-keys.md, "The losers of a race take no turns", and that the change to the order of locks keeps the rates.
Likely cause: without claims, the place of the raced key is its shard's, which any other hot key there raises, so losers each take a turn of `b` (`report_hot_keys`, txn/job/table.rs)."""

import itertools
import statistics
import time

from releases import OfRelease, earlier
from rig import BINARY, CONTROL, PORT, at_once, failed, judge, require

numbers = itertools.count()


def wins(cluster, first, second):
    a, b = (f"{cluster.tags[n]}{next(numbers)}" for n in (first, second))
    cluster.client().insist("SET", a, 0)
    version, end = [0], time.monotonic() + 2

    def race(number):
        client = cluster.client(number % 3)
        while time.monotonic() < end:
            if number >= 40:
                client("TXN", f"id{next(numbers)}", "HSET", a + "x", "f", 1, "HSET", cluster.tags[5] + "y", "f", 1)
                continue
            n = version[0]
            if not failed(client("TXN", f"id{next(numbers)}", "IF", a, "EQ", n, "SET", a, n + 1, "HSET", b, "f", 1)):
                version[0] = max(version[0], n + 1)
        client.close()

    at_once(race, range(40 if CONTROL else 44))
    return version[0]


def check():
    last = earlier("LAST_BINARY")
    with OfRelease(BINARY) as new, OfRelease(last, port=PORT + 20) as old:
        new.settle(), old.settle()
        pairs = [(wins(new, *it), wins(old, *it)) for it in [(2, 1), (4, 3), (2, 1)]]
        print(pairs)
        require(statistics.median(a / b for a, b in pairs) > 0.6, f"winners, now and before: {pairs}")


judge(check)
