"""With no fault, 24 callers send blocks that count a view and publish 500 kB to a channel that NOBODY listens to, one caller sends small blocks that
publish to `ticks`, and one sends small plain PUBLISHes to another channel that nobody listens to. A long-lived subscriber of `ticks` adds a channel
on which nothing is ever published, and is closed. The control adds no channel.

Promise: a subscriber is closed only if it may have missed a message (N12). Every message for this one was counted and kept.
Cause: an unheard plain message with no room seals ALL held messages (`publish`, held.rs), and `change_subscriptions` then moves a regular's
`first_message` past those that have counted it, so `deliver` closes it."""

import sys
import time

from rig import CONTROL, Cluster, at_once, failed, judge, require

SIZE = int(sys.argv[2]) if sys.argv[2:] else 500_000


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        end, page = time.monotonic() + 10, b"x" * SIZE

        def run(number):
            client, added, closed = cluster.client(number % 3), 0, 0
            while time.monotonic() < end:
                if number >= 9:
                    client.block([("INCR", "views"), ("PUBLISH", "nobody", page)])
                elif number >= 6:
                    client.block([("INCR", "views"), ("PUBLISH", "ticks", "1")])
                elif number >= 3:
                    client("PUBLISH", "offline", page)
                    time.sleep(0.02)
                else:
                    client("SUBSCRIBE", "ticks")
                    while time.monotonic() < end:
                        time.sleep(0.05)
                        added += 1
                        client.send([("PING",) if CONTROL else ("SUBSCRIBE", f"room{added}")])
                        while not failed(reply := client.receive()) and reply[0] == b"message":
                            pass
                        if failed(reply):
                            closed += 1
                            client.close()
                            time.sleep(0.3)
                            break
            return added, closed

        added, closed = map(sum, zip(*at_once(run, range(33)), strict=True))
        require(not closed, f"subscribers were closed {closed} times as they added {added} unused channels")


judge(check)
