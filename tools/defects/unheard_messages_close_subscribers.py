"""With no fault, 24 callers send blocks that count a page view and publish 500 kB to a channel that NOBODY listens to.
A subscriber of another channel, on which nothing is published, is closed. The control publishes 50 bytes.

Promise: commands.md lists the cases in which a subscriber is closed, and this one has missed nothing (N12).
It is new: the build before the change, and 46479ff47, keep the subscriber.
Cause: `publish` (core/connections/src/subscriptions/held.rs) now holds a transaction's message that has no receivers,
for the sake of newcomers, and counts it (`counted.len().max(1)`) toward the bound at which `release` closes every
subscriber. Fix: at the bound, first seal and drop the held messages that have counted nobody."""

import time

from rig import CONTROL, Cluster, at_once, failed, judge, require


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        listeners = [cluster.client(node) for node in range(3)]
        [it("SUBSCRIBE", "quiet") for it in listeners]
        end, page = time.monotonic() + 8, b"x" * (50 if CONTROL else 500_000)

        def send(number):
            client, errors = cluster.client(number % 3), 0
            while time.monotonic() < end:
                errors += failed(client.block([("INCR", "views"), ("PUBLISH", "nobody", page)]))
            return errors

        errors = sum(at_once(send, range(24)))
        closed = sum(failed(it("PING")) for it in listeners)
        require(not closed, f"{closed} of 3 subscribers of an unused channel were closed, and publishers had {errors} errors")


judge(check)
