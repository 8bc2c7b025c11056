"""Peer links carry 45 Mbit/s, so a transaction of 7 MiB takes 1.3 seconds to reach a consumer's node. Twelve
consumers on that node each ask for it until they have it, and all must have it within a minute.

They take turns, oldest first, so whoever got the turn had too little time left, and nobody ever left the queue
(core/coordinator/src/tasks/broadcast.rs). The control has fast links."""

import os
import time

import slow_link
from rig import CONTROL, Skipped, at_once, brief, failed, judge, require

MIB, FAST = 1 << 20, 1e9


def check(consumers=12, bits_per_second=45e6):
    slow_link.BYTES_PER_SECOND = FAST
    with slow_link.SlowLinks(shards=6, memory_mib=512) as cluster:
        client = cluster.client(timeout=20)
        client.insist("HISTORY", "ENABLE", 86400)
        cluster.settle()
        cursor = client.insist("CHANGES", "NOW")[0]
        far = {cluster.locate(tag)[1]: tag for tag in cluster.tags}.get(1)
        if not far:
            raise Skipped("the leaders are not spread")
        reply = client.block([("SET", f"{far}{n}", os.urandom(MIB)) for n in range(7)])
        if failed(reply):
            raise Skipped(f"the block got {brief(reply)}")
        time.sleep(2)
        while not (page := client.insist("CHANGES", "AFTER", cursor))[1]:
            cursor = page[0]
        slow_link.BYTES_PER_SECOND = FAST if CONTROL else bits_per_second / 8
        end, served = time.monotonic() + 60, []

        def consume(number):
            consumer = cluster.client(timeout=20)
            time.sleep(0.17 * number)
            while time.monotonic() < end:
                if not failed(reply := consumer("CHANGES", "AFTER", cursor)):
                    return served.append(reply[1] == page[1])
                time.sleep(0.05)

        at_once(consume, range(consumers))
        require(all(served), "a consumer got another line")
        require(len(served) == consumers, f"{len(served)} of {consumers} consumers got the line in a minute")


if __name__ == "__main__":
    judge(check)
