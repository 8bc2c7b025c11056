"""Callers on all nodes run a script that counts up a key and publishes the count. Subscribers come and go, while one node at a time pauses
for 0.5 to 1.3 s. A subscriber on the paused node, whose UNSUBSCRIBE is read as it wakes, hears a later count without earlier ones, gets a
normal confirmation, answers PING, and is never closed. It is a race, so this runs for up to 80 s. The control has no pauses.

Promise: a subscriber gets every message, in the order of commits, or is closed (commands.md, N12, N91).
Cause: a node learns of a gap, or of a late transaction, only from that sender's later rounds. Until then it releases other senders'
messages, and `unsubscribe` (subscriptions/held.rs) confirms. `close_subscribers` passes over those with no subscription left, and `publish`
closes nobody if its count is 0. A fix: remember when a connection last listened, and let a gap from before then close it too."""

import random
import signal
import time
from itertools import pairwise

from rig import CONTROL, Cluster, at_once, failed, judge, require

SCRIPT = "redis.call('PUBLISH', KEYS[1], redis.call('INCR', KEYS[1]))"


class Threads(Cluster):
    def flags(self, node):
        return super().flags(node) | {"--threads": 3}


def check():
    with Threads(memory_mib=512) as cluster:
        cluster.settle()
        began, holes, stayed, pauses, keys = (
            time.monotonic(),
            [],
            [],
            [],
            [cluster.tags[0] + "a", cluster.tags[3] + "b"],
        )

        def now():
            return round(time.monotonic() - began, 2)

        def run(number):
            client = cluster.client(number % 3)
            while now() < (30 if CONTROL else 80) and not holes:
                if number == 0:
                    time.sleep(random.choice([0.01, 0.03, 0.1, 0.3]))
                    node, at = random.randrange(3), now()
                    cluster.processes[node].send_signal(signal.SIGCONT if CONTROL else signal.SIGSTOP)
                    time.sleep(random.choice([0.5, 0.9, 1.3]))
                    cluster.processes[node].send_signal(signal.SIGCONT)
                    pauses.append((node, at, now()))
                elif number < 13:
                    client("EVAL", SCRIPT, 1, random.choice(keys))
                else:
                    key, at, heard = random.choice(keys), now(), []
                    if failed(client("SUBSCRIBE", key)):
                        continue
                    time.sleep(random.random() * 0.1)
                    client.send([("UNSUBSCRIBE", key)])
                    while not failed(message := client.receive()) and message[0] == b"message":
                        heard.append(int(message[2]))
                    if failed(message) or client("PING") != "PONG":
                        client.close()
                        continue
                    stayed.append(1)
                    if hole := [(a, b) for a, b in pairwise(heard) if b != a + 1]:
                        seen = (hole[:3], f"node {number % 3} from {at} to {now()}", pauses[-2:])
                        time.sleep(6)
                        holes.extend([seen] * (client("PING") == "PONG"))
                        client.close()

        at_once(run, range(73))
        require(not holes, f"{len(holes)} of {len(stayed)} subscribers that stayed open heard holes: {holes[:3]}")


judge(check)
