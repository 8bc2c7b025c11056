"""With no fault, 24 callers send blocks that count a page view and publish 200 kB to a channel that nobody listens to yet.
A client subscribes to it, and is closed at once, although it has missed nothing that was published after it subscribed, and reads all
that it is sent. The control publishes 50 bytes.

Promise: a subscriber is closed only if it may have missed a message (commands.md, N12).
Cause: `publish` (subscriptions/held.rs) has little room for texts that count nobody, and whoever is to get a dropped one is closed."""

import time

from rig import CONTROL, Cluster, at_once, failed, judge, require


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        end, page = time.monotonic() + 8, b"x" * (50 if CONTROL else 200_000)

        def run(number):
            client, tries, closed = cluster.client(number % 3), 0, 0
            while time.monotonic() < end:
                if number:
                    client.block([("INCR", "views"), ("PUBLISH", "pages", page)])
                    continue
                time.sleep(0.2)
                client("SUBSCRIBE", "pages")
                closed += any(failed(client.receive()) for _ in range(5)) and time.monotonic() < end
                tries += 1
                client.close()
            return tries, closed

        tries, closed = at_once(run, range(25))[0]
        require(not closed, f"{closed} of {tries} new subscribers were closed before their fifth message")


judge(check)
