"""A node pauses for two seconds. Meanwhile a script that counts up a key and publishes the count runs through the other two nodes in turn,
and one of those has published so much that it sends the paused node nothing more. Clients subscribe as the node wakes.
They must not hear the other's backlog with a hole, and stay open. In the control no large message is published.

Promise: a subscriber gets every message, in the order of commits, or is closed (commands.md, N12, N91).
Cause: a gap closes only those that had subscribed when the missed message was published, and a backlog is as old as that message."""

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
            key = next(tag for tag in cluster.tags if cluster.locate(tag)[1] != 1) + str(number)
            listeners, callers = [cluster.client(1) for _ in range(10)], [cluster.client(0), cluster.client(2)]
            [it("PING") for it in listeners]
            [it("EVAL", SCRIPT, 1, key) for it in callers]
            cluster.processes[1].send_signal(signal.SIGSTOP)
            for _ in range(4):
                callers[1]("PUBLISH", "other", b"x" * (1 if CONTROL else 30_000))
            errors = [it("EVAL", SCRIPT, 1, key) for it in callers * 5]
            time.sleep(0.5)
            [it.send([("SUBSCRIBE", key)]) for it in listeners]
            cluster.processes[1].send_signal(signal.SIGCONT)
            time.sleep(2)
            for listener in listeners:
                listener.send([("PING",)])
                heard = []
                while not failed(message := listener.receive()) and message[0] != b"pong":
                    heard += [int(message[2])] if message[0] == b"message" else []
                if not failed(message) and not any(errors) and any(b != a + 1 for a, b in pairwise(heard)):
                    holes.append(heard)
            [it.close() for it in listeners + callers]
        require(not holes, f"{len(holes)} of 80 subscribers stayed open, and heard holes such as {holes[:2]}")


judge(check)
