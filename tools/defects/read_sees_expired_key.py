"""Just before a lease expires, a transaction that has read it loses its coordinator. A third of a second after
the lease's time, clients read it in several ways. Each must find it gone, or be refused for now, but all found it.

docs/internals/time.md: "A request never sees a key whose time may have passed when the request came."

Cause: the key's deletion waits for the intent, and a read waited only for intents that write. The control leaves no intent."""

import time

from orphaned_intent import leave_intent, two_shards
from rig import CONTROL, Cluster, at_once, judge, require


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        home, anchor, leader = two_shards(cluster)
        lease, end = home + "lease", time.time() + 3
        cluster.client().insist("SET", lease, "ann", "PXAT", int(end * 1000))
        time.sleep(max(0, end - 0.2 - time.time()))
        if not CONTROL:
            leave_intent(cluster, leader, anchor, ("GET", lease, "SET", home + "probe", 1))
        time.sleep(max(0, end + 0.33 - time.time()))
        gone = {
            ("GET", lease): None,
            ("EXISTS", lease): 0,
            ("PTTL", lease): -2,
            ("MGET", lease, anchor + "absent"): [None, None],
            ("EVAL_RO", "return redis.call('GET', KEYS[1])", 1, lease): None,
        }
        replies = dict(zip(gone, at_once(lambda command: cluster.client().insist(*command), gone), strict=True))
        seen = {command[0]: reply for command, reply in replies.items() if reply != gone[command]}
        require(not seen, f"reads that were sent after a key's time got {seen}")


judge(check)
