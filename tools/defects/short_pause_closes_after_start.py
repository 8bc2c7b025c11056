"""In a cluster's first 30 s, or 30 s after any gap, a node pauses for half a second, and a lone script publishes meanwhile. Nothing is missed or out of
order, yet the subscriber is closed instead of given the message. The control waits for 31 s first.

Promise: a subscriber is closed only if its node has missed a message or cannot keep the order (commands.md).
Cause: `distrusts_late_until` covers all late messages, also of transactions that began long after the gap; a new node's first map counts as a gap."""

import signal
import time

from rig import CONTROL, Cluster, failed, judge, require

SCRIPT = "redis.call('PUBLISH', KEYS[1], redis.call('INCR', KEYS[1]))"


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        time.sleep(31 if CONTROL else 0)
        closed, caller = 0, cluster.client(0)
        for _ in range(4):
            key, listener = next(tag for tag in cluster.tags if cluster.locate(tag)[1] != 1), cluster.client(1)
            listener("SUBSCRIBE", key)
            cluster.processes[1].send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            caller("EVAL", SCRIPT, 1, key)
            cluster.processes[1].send_signal(signal.SIGCONT)
            time.sleep(1.5)
            closed += failed(listener.receive()) or failed(listener("PING"))
        require(not closed, f"{closed} of 4 subscribers were closed, although their node missed nothing")


judge(check)
