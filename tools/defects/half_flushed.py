"""With no fault, one MSET writes an existing key and a new one while FLUSHALL runs. Both or neither must remain.
It is a race that shows in about one try of several hundred. In the control the two commands do not overlap."""

import random
import time
from collections import Counter

from rig import CONTROL, Cluster, judge, require


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        a, b = cluster.tags[0] + "a", cluster.tags[-1] + "b"
        one, two, left = cluster.client(0), cluster.client(1), Counter()
        for _ in range(3000):
            one.insist("DEL", a, b)
            one.insist("SET", a, 0)
            one.send([("MSET", a, 1, b, 1)])
            time.sleep(0.02 if CONTROL else random.random() / 1000)
            flushed = two("FLUSHALL")
            if (one.receive(), flushed) == ("OK", "OK"):
                left[one.insist("EXISTS", a, b)] += 1
        require(not left[1], f"keys of the MSET that remain: {dict(left)}")


judge(check)
