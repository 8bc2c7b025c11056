"""A shard's leader logs the last step of a split, which reaches no follower. Its successor begins the copy again. The shard is then
rebuilt from the first leader's log: by `recover`, by `trust-disk` beside an old disk, and by `recover` after an earlier rebuild.
Every key from before the split must be served, and counted once.

docs/runbook/lost-nodes.md: `recover` "rebuilds each shard that has lost its majority from its most up-to-date surviving replica".

The cut deleted the parent's rows (core/shard/src/split/parent.rs:341), and the new shard ignored a handover that was older than its
copy (core/shard/src/split/child.rs:113). The proxies lose shard 0's Raft messages to and from each node that has logged a cut. They
spell out bytes of the formats, so the set-up fails if they see none. The control loses no message."""

from __future__ import annotations

import signal
import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress

from far_links import FarCluster, spawn
from rig import CONTROL, PORT, SetUpFailed, Skipped, at_once, eventually, judge, require
from staggered_volumes import Copied

NODES = range(3)
SHARD_0, SHARD_1, NO_SHARD = b"\0\0", b"\0\1", b"\0\x7f"
PUT_OWNERSHIP, PUT_HANDOVER, DROP_COPY = b"\0\2\0\x1e", b"\0\2\0\x1f", b"\3\1\0\3\1\1\3\1\2"


class Stranding(FarCluster, Copied):
    """`cutters` are the nodes that have sent a cut, in order. `ids` is empty while nothing is to be lost."""

    def form(self) -> None:
        try:
            import xxhash
        except ImportError:
            raise Skipped("needs the xxhash package") from None
        self.checksum = xxhash.xxh3_64_intdigest
        self.ids: dict[int, bytes] = {}
        self.cutters: list[int] = []
        self.awaits_new_copy = self.has_new_copy = False
        super().form()

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        def deliver() -> None:
            with suppress(OSError, struct.error), source.makefile("rb") as frames:
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while header := frames.read(24):
                    word, cluster = struct.unpack_from("<IQ", header, 4)
                    payload = self.misaddress(frames.read(word & 0xFFFFFF))
                    sink.sendall(header[:16] + struct.pack("<Q", self.checksum(payload, seed=cluster ^ word >> 24)) + payload)
            with suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)

        spawn(deliver)

    def misaddress(self, payload: bytes) -> bytes:
        ids = self.ids
        for sender, receiver in ((one, other) for one in ids for other in ids):
            start = ids[sender] + SHARD_0 + ids[receiver]
            if all(mark in payload for mark in (start + SHARD_0, PUT_HANDOVER, PUT_OWNERSHIP)) and sender not in self.cutters:
                self.cutters.append(sender)
            if sender in self.cutters or receiver in self.cutters:
                payload = payload.replace(start + SHARD_0, start + NO_SHARD)
            for shard in (SHARD_0, SHARD_1) if self.has_new_copy else ():
                start = ids[sender] + shard + ids[receiver]
                payload = payload.replace(start + SHARD_1, start + NO_SHARD)
        if self.awaits_new_copy and DROP_COPY in payload:
            self.has_new_copy = True
        return payload

    def strand_cuts(self) -> list[int]:
        """Returns the nodes, of which the first two have each logged a cut that nobody else has."""
        if CONTROL:
            self.command("split", "--key", "any")
            return list(NODES)
        nodes = self.status()["nodes"]
        self.ids = {int(it["addr"].split(":")[1]) - self.port: struct.pack("<Q", int(it["id"][1:], 16)) for it in nodes}
        end = time.monotonic() + 60
        while len(self.cutters) < 2:
            if time.monotonic() > end:
                raise SetUpFailed(f"the proxies saw {len(self.cutters)} cuts")
            self.command("split", "--key", "any", timeout=2)
        return self.cutters[:2] + [node for node in NODES if node not in self.cutters[:2]]

    def trust(self, *nodes: int) -> None:
        self.start(*nodes, extra=["--accept-partial-transactions"])

        def leaderless() -> str | None:
            at_once(lambda node: self.command("trust-disk", via=node), nodes)
            return None if self.status(nodes[0]).get("map", {}).get("leader") else "the shard map has no leader"

        time.sleep(4)
        eventually(60, leaderless, "after trust-disk")

    def recover_from(self, survivor: int) -> None:
        lost = [node for node in self.processes if node != survivor]
        self.stop(*lost)
        self.ids = {}
        self.recover_without(lost, via=survivor)

    def recover_without(self, lost: list[int], via: int) -> None:
        done = self.command("recover", "--lost", ",".join(map(self.address, lost)), "--accept-data-loss", via=via, timeout=120)
        if done.returncode:
            raise SetUpFailed(f"recover said {done.stdout.strip()[-200:]!r}")


def one_recovery(cluster: Stranding, first: int, second: int, third: int) -> None:
    cluster.recover_from(first)


def an_old_disk(cluster: Stranding, first: int, second: int, third: int) -> None:
    cluster.switch_off(*NODES)
    cluster.ids = {}
    cluster.roll_back_volume(third, cluster.root / f"copy{third}")
    cluster.trust(first, third)


def two_rebuilds(cluster: Stranding, first: int, second: int, third: int) -> None:
    """The copy that follows the first rebuild stalls after its first entry."""
    cluster.switch_off(*NODES)
    cluster.awaits_new_copy = True
    cluster.start(first, third)
    time.sleep(2)
    cluster.recover_without([second], via=third)
    end = time.monotonic() + 60
    while not (cluster.has_new_copy or CONTROL):
        if time.monotonic() > end:
            raise SetUpFailed("the rebuilt shard began no copy")
        time.sleep(0.1)
    time.sleep(0.5)
    cluster.recover_from(first)


def attempt(place: int, rebuild: Callable[[Stranding, int, int, int], None]) -> str | None:
    with Stranding(shards=1, memory_mib=256, port=PORT + 30 * place) as cluster:
        cluster.write_sample()
        for number in range(200):
            cluster.client().insist("SET", f"too much for one message:{number}", "x" * 100_000)
        cluster.stop(*NODES, how=signal.SIGINT)
        for node in NODES:
            cluster.copy(node)
        cluster.start(*NODES)
        time.sleep(1)
        cluster.settle()
        first, second, third = cluster.strand_cuts()
        rebuild(cluster, first, second, third)
        end = time.monotonic() + 30
        while complaint := cluster.unserved(first):
            if time.monotonic() > end:
                return f"after {rebuild.__name__}, {complaint}, and status says {cluster.status(first)['verdict']:.30}"
        count = cluster.client(first).insist("DBSIZE")
        return None if count == len(cluster.client(first).insist("KEYS", "*")) else f"after {rebuild.__name__}, DBSIZE is {count}"


def check() -> None:
    seen = at_once(lambda case: attempt(*case), enumerate((one_recovery, an_old_disk, two_rebuilds)))
    require(not any(seen), "; ".join(filter(None, seen)))


judge(check)
