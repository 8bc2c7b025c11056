"""History is on, and the nodes have --memory 256MiB and four workers. One block pops 3,000 members from each of
twelve sets whose names have 4,000 bytes, so its line takes 145 MB. Another writes 29 strings of 1 MiB. Eight
consumers of one node must each get past both, beside one that asks and never reads, and the node must stay near
its --memory. See feed_long_values.py. The control pops ten members, and pads one string."""

import os
import time
from pathlib import Path

from bystander import SPARE_MIB, peak_mib
from rig import CONTROL, Cluster, at_once, brief, failed, judge, require

MIB, MEMORY_MIB = 1 << 20, 256
POPPED, PADDED = (10, 1) if CONTROL else (3000, 15)


class Workers(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--threads": 4}


def check():
    with Workers(shards=12, memory_mib=MEMORY_MIB) as cluster:
        client, tags = cluster.client(timeout=20), cluster.tags
        sets = [tag.ljust(4000, ".") for tag in tags]
        for key in sets:
            for first in range(0, 4000, 500):
                client.insist("SADD", key, *range(first, first + 500))
        client.insist("SET", "template", os.urandom(MIB))
        client.insist("HISTORY", "ENABLE", 86400)
        cluster.settle()
        start = client.insist("CHANGES", "NOW")[0]
        writes = [("SETRANGE", f"{tags[n % 2]}map:{n}", MIB - 1, "x") for n in range(PADDED)]
        writes += [("SET", f"{tags[2 + n]}save", os.urandom(MIB)) for n in range(7)]
        writes += [("COPY", "template", f"copy:{n}") for n in range(7)]
        for block in writes, [("SPOP", key, POPPED) for key in sets]:
            for _ in range(20):
                reply = client.block(block)
                if not failed(reply) or reply.code != "OVERLOADED":
                    break
                time.sleep(1)
            require(not failed(reply), f"a block got {brief(reply)}")
        client.insist("TXN", "trade", "ADD", "wallet", 1)
        time.sleep(3)
        node = cluster.processes[0]
        Path(f"/proc/{node.pid}/clear_refs").write_text("5")  # resets the peak
        stalled = cluster.client()
        stalled.send([("CHANGES", "AFTER", client.insist("CHANGES", "AFTER", start)[0])])
        end = time.monotonic() + 120

        def consume(_):
            consumer, cursor, changes, reply = cluster.client(0, 20), start, 0, None
            while time.monotonic() < end:
                reply = consumer("CHANGES", "AFTER", cursor)
                if failed(reply):
                    require(reply.code == "OVERLOADED", f"a consumer got {brief(reply)}")
                    time.sleep(0.2)
                    continue
                cursor, lines, _ = reply
                changes += sum(line.count(b'{"key":') for line in lines)
                if lines and b'"id":"trade"' in lines[-1][:20]:
                    return require(changes == 12 * POPPED + PADDED + 15, f"the feed has {changes} changes")
            require(False, f"a consumer got no further than {changes} changes")

        at_once(consume, range(8))
        peak = peak_mib(node)
        require(peak <= MEMORY_MIB + SPARE_MIB, f"consumers took a node of {MEMORY_MIB} MiB to {peak} MiB")


judge(check)
