"""A node that has publishing scripts under way freezes, so the others hold messages for some seconds. Meanwhile 80,000 small
messages are published, and 4,000 subscribers of OTHER channels, each its own, unsubscribe. Their node then answers nobody for
seconds: not UNSUBSCRIBE, and not the PING of another connection. In the control no node freezes.

Promise: a running node answers in 3 s, UNSUBSCRIBE too (P34). It is new: before the change only the leavers waited.
Cause: `unsubscribe` (core/connections/src/subscriptions/held.rs) walks all held items for each leaver, on the worker and
under the lock of the subscriptions. Fix: keep, for each topic, the number of its last held message."""

import resource
import signal
import time

from rig import CONTROL, Cluster, judge, require

SCRIPT = "redis.call('INCR', KEYS[1]) redis.call('PUBLISH', 'other', 'x')"


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(memory_mib=1024) as cluster:
        cluster.settle()
        key = next(tag for tag in cluster.tags if cluster.locate(tag)[1] == 0) + "visits"
        players, shop, callers = [cluster.client(1, 30) for _ in range(4000)], cluster.client(1, 30), [cluster.client(2) for _ in range(8)]
        for number, player in enumerate(players):
            player("SUBSCRIBE", f"player:{number}")
        board = cluster.client(1)
        board("SUBSCRIBE", "busy")
        for caller in callers:
            caller.send([("EVAL", SCRIPT, 1, key)] * 200)
        time.sleep(0.04)
        cluster.processes[2].send_signal(signal.SIGCONT if CONTROL else signal.SIGSTOP)
        for _ in range(40):
            shop.block([("SET", key, 1)] + [("PUBLISH", "busy", 1)] * 2000)
        began = time.monotonic()
        for number, player in enumerate(players):
            player.send([("UNSUBSCRIBE", f"player:{number}")])
        shop("PING")
        ping = time.monotonic() - began
        [player.receive() for player in players]
        require(ping < 1.5, f"another connection's PING took {ping:.1f} s, and the last UNSUBSCRIBE {time.monotonic() - began:.1f} s")


judge(check)
