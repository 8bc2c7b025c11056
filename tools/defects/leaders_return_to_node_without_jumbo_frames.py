"""One node of three begins to lose every packet of more than 1,500 bytes, as it does when its switch port lacks jumbo frames.
Clients of the other two read values of 2 KB, and now and then make a small write. Before the change the node went DOWN once and
stayed so. Now it comes back every few seconds and is handed leaders. Its first large reply cuts it off again, and those shards
stand still until an election. That never ends. In the control the node loses all its packets.

The brief: "All other shards keep serving." journal/bugs/cluster/large-packets.md: "Returning to the direct link after a while,
with no test, would have brought the outage back each time." journal/bugs/cluster/storm-of-reports.md admits one such loss only.

All its links die together, so each gets `shares_outage` (core/transport/src/transport/chores.rs:101-105), and comes back with
no padding (link.rs `needs_padding`). They then die together again, so the padding is never sent."""

import subprocess
import time
from collections import Counter

from grids import Grid, own_network
from rig import CONTROL, at_once, failed, judge, require

BAD, GOOD, GRACE, SECONDS = 1, [0, 2], 15, 90


def check():
    own_network()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
    with Grid(3, 6) as cluster:
        for tag in cluster.tags:
            cluster.client().insist("SET", tag + "inventory", "x" * 2000)
        cluster.settle()
        if not CONTROL:
            cluster.harm("meta length > 1500 drop")
        cluster.cut([BAD], GOOD)
        began, record, elections = time.monotonic(), [], []

        def play(nth):
            if nth == cluster.shards:
                time.sleep(GRACE)
                return elections.append(cluster.elections())
            client, tag, turn = cluster.client(GOOD[nth % 2], 5), cluster.tags[nth], 0
            while (sent := time.monotonic() - began) < SECONDS:
                turn += 1
                reply = client("GET", tag + "inventory") if turn % 20 else client("INCR", tag + "wallet")
                record.append((sent, time.monotonic() - began - sent, reply))
                time.sleep(0.2)

        at_once(play, range(cluster.shards + 1))
        won, late = cluster.elections() - elections[0], [it for it in record if it[0] > GRACE]
        waits = [it[1] for it in late if it[1] > 0.5]
        errors = Counter(it[2].code for it in late if failed(it[2]))
        require(
            won <= 3,
            f"from {GRACE} to {SECONDS} s after the fault there were {won} elections; of {len(late)} requests through healthy "
            f"nodes, {len(waits)} took over 0.5 s (the longest {max(waits, default=0):.1f} s), and the errors were {dict(errors)}",
        )


if __name__ == "__main__":
    judge(check)
