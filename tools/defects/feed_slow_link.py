"""Peer links carry 45 Mbit/s, so a transaction of 7 MiB takes 1.3 seconds to reach a consumer's node. That is
within the deadline, so the feed and the key's history must both get past it.

The leader's pongs were behind the record, so the coordinator gave up the leader and the request's turn. When the
record came it was dropped and asked for again, for ever (core/coordinator/src/tasks/broadcast.rs). The control
has fast links."""

import os
import time

import slow_link
from rig import CONTROL, Skipped, brief, failed, judge, require

MIB, TRIES, FAST = 1 << 20, 6, 1e9


def check():
    slow_link.BYTES_PER_SECOND = FAST
    with slow_link.SlowLinks(shards=6, memory_mib=512) as cluster:
        client = cluster.client(timeout=20)
        client.insist("HISTORY", "ENABLE", 86400)
        cluster.settle()
        cursor = client.insist("CHANGES", "NOW")[0]
        near, far = ({cluster.locate(tag)[1]: tag for tag in cluster.tags}.get(node) for node in (0, 1))
        if not near or not far:
            raise Skipped("the leaders are not spread")
        block = [("SET", f"{far}{n}", os.urandom(MIB)) for n in range(7)]
        reply = client.block([*block, ("SET", near, os.urandom(200_000))])
        if failed(reply):
            raise Skipped(f"the block got {brief(reply)}")
        time.sleep(2)
        while not (page := client.insist("CHANGES", "AFTER", cursor))[1]:
            cursor = page[0]
        slow_link.BYTES_PER_SECOND = FAST if CONTROL else 45e6 / 8
        for command in [("CHANGES", "AFTER", cursor), ("HISTORY", "KEY", near)] * 2:
            for _ in range(TRIES):
                time.sleep(1)
                if not failed(reply := client(*command)):
                    break
            require(not failed(reply), f"{command[0]} got {brief(reply)} {TRIES} times in a row")


judge(check)
