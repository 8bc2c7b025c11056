"""One worker waits with BLPOP high, and a second, on the same node, with BLPOP high low. One block pushes three jobs to
high and one to low. There is no fault. Both workers must get a job of high, as they do from Redis.

"Where the documents are silent, commands behave as in Redis 7" (P44), whose BLPOP takes from the first key that is not
empty. Instead the second worker takes the job of low while high is not empty, which no serial order explains (P19).

Cause: a waiter now looks at, and pops from, only a key for which it is first in line (review_blocked and narrowed_to,
core/redis/src/session/blocked.rs), whatever its earlier keys hold. The control leaves out the first worker."""

import time

from rig import CONTROL, Cluster, judge, require

ROUNDS = 20


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        first, second, producer, wrong = cluster.client(), cluster.client(), cluster.client(1), []
        for n in range(ROUNDS):
            high, low = f"high{n}", f"low{n}"
            if not CONTROL:
                first.send([("BLPOP", high, 0)])
            time.sleep(0.1 + n / 100)
            second.send([("BLPOP", high, low, 0)])
            time.sleep(0.2)
            producer.block([("RPUSH", high, "a", "b", "c"), ("RPUSH", low, "z")])
            got = second.receive()
            if not CONTROL:
                first.receive()
            if got[0] == low.encode():
                wrong.append(producer.insist("LLEN", high))
        require(not wrong, f"in {len(wrong)} of {ROUNDS} rounds BLPOP high low took from low, and left {set(wrong)} in high")


judge(check)
