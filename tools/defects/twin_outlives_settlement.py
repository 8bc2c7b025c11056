"""A transaction finds a key present, and in the same breath reads a write that was made because its twin had expired.

`open` and `hold` are on two shards and have one expiry time, and the counters are on a third. A bid is `TXN IF open EXISTS ADD bids 1 GET settled`, and the
auction is settled by `TXN IF hold ABSENT SET settled 1 GET bids`. If the two keys go together, no bid commits after the
settlement. Here some do: they return `settled` as 1, and the settlement has missed them. There is no fault. In the control
the settlement guards on `open` itself.

Promises: P107 ("Keys that have the same time go together, for every read, count, transaction and pinned snapshot"), and
so P19: no order of the transactions and one expiry explains the replies.

Cause: a request is torn only if it names both keys (`Lifetimes::is_torn`, with `Census::expired_by` for its own keys, in
core/shard/src/keyspace/lifetimes.rs). A bid that prepared on `open` just before the time keeps only `open` from expiring.
`hold` goes, the settlement commits, and the bid's Decide then commits after it, since no anchor compares
`decide.lifetimes.soonest` with the time (core/shard/src/txn/job/advance.rs:243, txn/at_once.rs).
"""

import itertools
import multiprocessing
import random
import time
from functools import partial

from rig import CONTROL, PORT, Client, Cluster, at_once, failed, judge, require

SECONDS, HOUSES, ENOUGH = 30, 8, 5
serials = itertools.count()
found = multiprocessing.Value("i", 0)


def bid(client, opened, bids, settled):
    """Returns how many of its bids committed although they read that the auction was settled."""
    late = 0
    for _ in range(300):
        reply = client("TXN", f"{bids}:{next(serials)}", "IF", opened, "EXISTS", "ADD", bids, 1, "GET", settled)
        if failed(reply) or reply[0] == b"aborted":
            break
        late += reply[1][0] is not None
    return late


def settle(client, guarded, bids, settled):
    for _ in range(300):
        reply = client("TXN", f"{guarded}:{next(serials)}", "IF", guarded, "ABSENT", "SET", settled, 1, "GET", bids)
        if not failed(reply) and reply[0] == b"committed":
            return int(reply[1][0])


def house(number, tags):
    draw, wrong, deadline = random.Random(number), [], time.monotonic() + SECONDS
    client, *others = [Client(PORT + n % 3) for n in range(7)]
    for auction in itertools.count():
        if time.monotonic() > deadline or found.value >= ENOUGH:
            return auction, wrong
        first, second, third = draw.sample(tags, 3)
        places = (first, "open"), (second, "hold"), (third, "bids"), (third, "settled")
        opened, hold, bids, settled = [f"{tag}{name}{number}:{auction}" for tag, name in places]
        end = int(time.time() * 1000) + 100
        client.insist("TXN", f"{bids}:start", "SET", opened, 1, "SET", hold, 1, "SET", bids, 0,
                      "PEXPIREAT", opened, end, "PEXPIREAT", hold, end)
        time.sleep(max(0, end / 1000 - 0.02 - time.time()))
        jobs = [partial(bid, it, opened, bids, settled) for it in others[:5]]
        *late, counted = at_once(lambda job: job(), [*jobs, partial(settle, others[5], opened if CONTROL else hold, bids, settled)])
        if any(late):
            wrong.append(f"{sum(late)} after a settlement of {counted} of {int(client.insist('GET', bids))} bids")
            found.value += 1


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        with multiprocessing.get_context("fork").Pool(HOUSES) as pool:
            results = pool.starmap(house, [(number, cluster.tags) for number in range(HOUSES)], chunksize=1)
        held, wrong = sum(count for count, _ in results), [text for _, texts in results for text in texts]
        require(not wrong, f"in {len(wrong)} of {held} auctions, bids found their key open and read `settled`: {'; '.join(wrong[:3])}")


judge(check)
