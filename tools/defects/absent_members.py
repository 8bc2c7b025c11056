"""A set of 1,100 members is not in its leader's memory. A client asks in vain for 600,000 other members,
and then sends a block that scans the set 999 times. It needs only the right to read that key. No node
may end, and others must be served meanwhile. The cache keeps an entry for each member that is absent,
and every scan passes over them (core/shard/src/mvcc/fields.rs:120), which counts for no effort.
A turn of ten seconds makes the watchdog end the node."""

import time

from bystander import unharmed
from rig import CONTROL, Cluster, judge

ABSENT, AT_ONCE = 0 if CONTROL else 600_000, 20_000


def check():
    with Cluster() as cluster:
        cluster.client().insist("SADD", "s", *range(1100))
        time.sleep(1)
        cluster.restart()
        time.sleep(2)
        with unharmed(cluster):
            client = cluster.client(timeout=20)
            for first in range(0, ABSENT, AT_ONCE):
                client.insist("SMISMEMBER", "s", *range(-first - AT_ONCE, -first))
            client.block([("SSCAN", "s", 0, "COUNT", 500)] * 999)
            time.sleep(15)


judge(check)
