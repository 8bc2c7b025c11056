"""Among five nodes, a publisher's node pauses for about 1.5 s with scripts that have committed and have yet to publish their count. The subscribers'
node pauses for the first second of that, and misses the next ten counts from a third node. It wakes and sees the gap, and only then do clients
subscribe. When the publisher wakes they hear its old count, never the ten, then the newest ones, and stay open. The control publishes nothing large,
so that nothing is missed.

Promise: a subscription is an unbroken stretch of the order of commits, or is closed (commands.md, N12, N91).
Cause: after a gap only `is_late` messages are distrusted (`queue_delivery`). A transaction that was announced in time BEFORE the gap, and whose
commit comes after it, takes a fresh number, so it is neither sealed nor late. A fix: at a gap, mark every transaction then announced as late."""

import signal
import time
from itertools import pairwise

from rig import CONTROL, Cluster, failed, judge, require

SCRIPT = "local n = redis.call('INCR', KEYS[1]) redis.call('PUBLISH', KEYS[1], n) return n"


def check():
    with Cluster(size=5, shards=10, memory_mib=256) as cluster:
        holes = []
        for number in range(6):
            cluster.settle()
            tag, (_, _, holders) = next((it, cluster.locate(it)) for it in cluster.tags)
            ear, slow = (node for node in range(5) if node not in holders)
            key, other = f"{tag}{number}", cluster.client(holders[0])
            listener, callers = cluster.client(ear), [cluster.client(slow) for _ in range(4)]
            [it("EVAL", SCRIPT, 1, key) for it in (other, *callers)]
            listener("PING")
            [it.send([("EVAL", SCRIPT, 1, key)] * 30) for it in callers]
            time.sleep(0.015)
            cluster.processes[slow].send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            cluster.processes[ear].send_signal(signal.SIGSTOP)
            for _ in range(4):
                other("PUBLISH", "other", b"x" * (1 if CONTROL else 30_000))
            counts = [other("EVAL", SCRIPT, 1, key) for _ in range(10)]
            cluster.processes[ear].send_signal(signal.SIGCONT)
            time.sleep(0.6)
            listener("SUBSCRIBE", key)
            cluster.processes[slow].send_signal(signal.SIGCONT)
            replies = [it.receive() for it in callers for _ in range(30)]
            other("EVAL", SCRIPT, 1, key)
            time.sleep(5)
            listener.send([("PING",)])
            heard = []
            while not failed(message := listener.receive()) and message[0] != b"pong":
                heard.append(int(message[2]))
            jumps = [(a, b) for a, b in pairwise(heard) if b != a + 1]
            if not failed(message) and jumps:
                holes.append(
                    f"{jumps[:2]} around {counts[0]}..{counts[-1]}, with {sum(map(failed, replies + counts))} errors"
                )
            [it.close() for it in (listener, other, *callers)]
        require(not holes, f"{len(holes)} of 6 subscribers stayed open, and heard jumps: {holes}")


judge(check)
