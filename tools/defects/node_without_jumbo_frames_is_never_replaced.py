"""One node of six begins to lose every packet of more than 1,500 bytes, as it does when its switch port lacks jumbo frames.
Clients of the other nodes write 2 KB to each shard every two seconds. The node can never log those writes, and `status`
nearly always calls it DOWN, but its replicas are never rebuilt: its shards stay one failure from stopping. Before the change,
and in 0.3.0, they were rebuilt late, or not within this script's time. In the control the node loses all its packets.

P67, docs/operate/placement.md: "After `--dead-after`, its replicas are rebuilt." docs/runbook/dead-node.md says the same.

All its links die together, so each gets `shares_outage` (core/transport/src/transport/chores.rs:101-105), and comes back with
no padding (link.rs `needs_padding`). The first small answer makes it trusted, a report reaches the planner, and the first large
packet kills all the links together again. So the padding is never sent, and the node is never silent for `--dead-after`.
What delayed the repair before the change was not traced."""

import subprocess
import time

from grids import Grid, own_network
from rig import CONTROL, at_once, eventually, judge

BAD, DEAD_AFTER = 1, 20


def check():
    own_network()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
    with Grid(6, 6, more={"--dead-after": f"{DEAD_AFTER}s"}) as cluster:
        cluster.settle()
        if not CONTROL:
            cluster.harm("meta length > 1500 drop")
        cluster.cut([BAD], range(6))
        began, seen_up = time.monotonic(), []

        def unrepaired():
            at_once(lambda tag: cluster.client(0, 5)("SET", tag + "inventory", "x" * 2000), cluster.tags)
            time.sleep(2)
            nodes = [node for node in cluster.status()["nodes"] if node["addr"] == cluster.address(BAD)]
            seen_up.extend(node["up"] for node in nodes)
            if not nodes or nodes[0]["replicas"]:
                return f"the node, which was up in {sum(seen_up)} of {len(seen_up)} looks, still has its replicas"

        eventually(8 * DEAD_AFTER, unrepaired, f"--dead-after is {DEAD_AFTER} s")
        print(f"rebuilt after {time.monotonic() - began:.0f} s")


if __name__ == "__main__":
    judge(check)
