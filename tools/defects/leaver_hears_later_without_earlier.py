"""Callers run a script that counts up one key and publishes the count. One node stalls for 0.6 s, and meanwhile a subscriber
on another node sends UNSUBSCRIBE, and reads up to its answer. What it has heard must have no hole. It hears a later count
without earlier ones, and is not closed. In the control it unsubscribes after the stall.
With no fault, a mix of publishing scripts gave such a hole in about 1 of 400 subscriptions, always in the last messages.

Promise: messages come in the order of commits, and a subscriber gets every message or is closed (commands.md, N12).
Cause: `unsubscribe` (core/connections/src/subscriptions/held.rs) removes the subscription at once. A later commit's message
that is held has counted the leaver, but an earlier commit's that reaches the node afterwards does not. It is the mirror
of the newcomer's case. Fix: keep the leaver among the receivers of whatever is released before its confirmation."""

import signal
import time
from itertools import pairwise

from rig import CONTROL, Cluster, failed, judge, require

SCRIPT = "redis.call('PUBLISH', KEYS[1], redis.call('INCR', KEYS[1]))"


def check():
    with Cluster(memory_mib=256) as cluster:
        holes = []
        for number in range(8):
            cluster.settle()
            key = next(tag for tag in cluster.tags if cluster.locate(tag)[1] == 0) + str(number)
            listener, callers = cluster.client(1), [cluster.client(2) for _ in range(16)]
            listener("SUBSCRIBE", key)
            for caller in callers:
                caller.send([("EVAL", SCRIPT, 1, key)] * 50)
            heard = [listener.receive() for _ in range(40)]
            cluster.processes[2].send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            cluster.client(0)("EVAL", SCRIPT, 1, key)
            if not CONTROL:
                listener.send([("UNSUBSCRIBE", key)])
            time.sleep(0.1)
            cluster.processes[2].send_signal(signal.SIGCONT)
            if CONTROL:
                time.sleep(2)
                listener.send([("UNSUBSCRIBE", key)])
            while not failed(message := listener.receive()) and message[0] == b"message":
                heard.append(message)
            if not failed(message) and listener("PING") == "PONG":
                holes += [(a, b) for a, b in pairwise(int(it[2]) for it in heard) if b != a + 1]
            [it.close() for it in (listener, *callers)]
        require(not holes, f"subscribers that stayed open heard these counts one after the other: {holes}")


judge(check)
