"""No node fails, but five share one core with three busy programs. Twelve clients keep sending HSETs of 120,000 fields, which is within the
limits, while others trade on a few keys. Every request must get some reply within 3 seconds (docs/guarantees.md).
Yet trades are answered later than that.

Such a write runs in one turn, which lasts for seconds when its worker gets an eighth of a core. A request may wait
out one such turn before it is read, and another after its deadline. The control's hashes have 120 fields."""

import random
import time

from rig import CONTROL, at_once, encode, judge, require
from scarce_cores import starved_cluster

FIELDS, SECONDS, LIMIT = 120 if CONTROL else 120_000, 15, 3


def check():
    with starved_cluster(neighbours=3) as cluster:
        fields = [word for n in range(FIELDS) for word in (n, "x")]
        giants = [encode(("HSET", f"giant{tag}", *fields)) for tag in cluster.tags[:12]]
        waits, end = [], time.monotonic() + SECONDS

        def work(number):
            client = cluster.client(number % 5)
            client("PING")
            while (sent := time.monotonic()) < end:
                if number < 12:
                    client.send([])  # This connects again after a timeout.
                    client.socket.sendall(giants[number])
                    client.receive()
                else:
                    keys = random.sample(cluster.tags[:12], 3)
                    client("TXN", random.getrandbits(64), *[word for key in keys for word in ("ADD", key, 1, "GET", key)])
                    waits.append(time.monotonic() - sent)
                time.sleep(0.02)

        at_once(work, range(64))
        late = sum(wait > LIMIT for wait in waits)
        require(not late, f"with no fault, {late} of {len(waits)} trades took over {LIMIT} s, and the slowest {max(waits):.1f} s")


judge(check)
