"""One link stalls for a fifth of a second while sorted sets take writes. The next sale ends the cluster for good.

Three nodes, with history on. 30 sorted sets on shard B have 384 members of 4,000 bytes each. What the leader of shard A
sends to B's leader is held up for a moment. Meanwhile six blocks, which A decides, each add 64 members of a few bytes
to every set, and then one that B decides adds one more. The six are now late, and leave 384 notes in each set's tail.
All is well until a sale adds one short member to each set. B's leader then aborts with "an entry of 94... bytes", and so
does each successor, again after restarts. The control leaves out the stall. No list is involved.

Promises: "No request, and no mix of requests, makes a log entry too large to replicate"; an acknowledged commit survives.

Cause: a tail is bounded by the weight of its notes (core/shard/src/locks/members.rs:24), but merging a note rewrites the
leaf in which it lands, and perhaps a branch, whose size depends on the other members. A commit merges the tail of every
set that it writes (core/model/src/collections/sorted_set/notes.rs:53). A small Prepare is evaluated as late, so it
measures no merge (core/shard/src/txn/at_once.rs:220), and its replay has no limit. So core/shard/src/leader.rs:430 fails.
Bounding only what lists merge, or bounding a merge by the bytes of its notes, does not help: these have under 200 KB in all.
"""

import socket
import time
from contextlib import suppress

from far_links import FarCluster, spawn
from rig import CONTROL, Skipped, at_once, brief, eventually, failed, judge, require

SETS, CALLERS, EACH = 30, 6, 64


class StallingCluster(FarCluster):
    """Every link passes a proxy. What would be written to a socket in `held` waits until it leaves that set."""

    def form(self):
        self.ways = []
        super().form()

    def flags(self, node):
        return {**super().flags(node), "--join": ",".join(f"127.0.0.1:{self.peer_port(n) + 10}" for n in range(3))}

    def carry(self, source, sink):
        self.ways.append((source.getpeername()[1], sink.getpeername()[1], sink))

        def copy():
            with suppress(OSError):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while data := source.recv(1 << 18):
                    while sink in self.held:
                        time.sleep(0.002)
                    sink.sendall(data)
            with suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)

        spawn(copy)

    def sinks(self, sender, receiver):
        starts, ends = self.ports_of(sender), self.ports_of(receiver)
        return {sink for start, end, sink in self.ways if start in starts and end in ends}


def check():
    with StallingCluster(shards=3, memory_mib=2048) as cluster:
        cluster.settle()
        a, b = cluster.tags[:2]
        sets, client = [f"{b}index:{n}" for n in range(SETS)], cluster.client()
        client.insist("HISTORY", "ENABLE", 10000)
        for name in sets:
            client.insist(
                "ZADD", name, *[word for n in range(CALLERS * EACH) for word in (n, f"x{n}".ljust(4000, "x"))]
            )
        cluster.settle()
        anchor, leader = cluster.locate(a)[1], cluster.locate(b)[1]
        if anchor == leader:
            raise Skipped("one node leads both shards")

        def adds(scores):
            return [("ZADD", name, *[word for score in scores for word in (score, f"a{score}")]) for name in sets]

        def sale(name, scores):
            """Its invoice makes shard A its anchor."""
            return [("TXID", a + name), ("SET", a + name, "x" * 2000 * len(scores)), *adds(scores)]

        def dead():
            return [node for node, process in cluster.processes.items() if process.poll() is not None]

        near, callers = cluster.client(leader), [cluster.client(3 - anchor - leader) for _ in range(CALLERS)]
        for caller in (near, *callers):
            caller.insist("PING")
        near.block(sale("before", [-1]))
        sales = [sale(f"sale{n}", range(n * EACH, (n + 1) * EACH)) for n in range(CALLERS)]
        cluster.held = set() if CONTROL else cluster.sinks(anchor, leader)
        began = time.monotonic()
        at_once(lambda n: callers[n].block(sales[n]), range(CALLERS))
        near.block(adds([-2]))
        cluster.held, stall = set(), time.monotonic() - began
        time.sleep(3)
        require(not dead(), f"nodes {dead()} died in the stall")
        reply = near.block(sale("next", [-3]))
        time.sleep(8)
        if first := dead():
            why = [line.split("bug: ")[-1][:28] for line in cluster.log(first[0]).splitlines() if "ERROR" in line]
            cluster.start(*first)
            time.sleep(15)
            require(
                False, f"after a stall of {stall:.1f} s nodes {first} died, and after a restart {dead()} did: {why[:1]}"
            )
        require(not failed(reply), f"a small sale got {brief(reply)}")
        eventually(10, cluster.stuck_shards, "after the stall")
        sizes = {near.insist("ZCARD", name) for name in sets}
        require(len(sizes) == 1, f"the sets have {sizes} members")


judge(check)
