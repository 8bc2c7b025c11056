"""A cluster whose proxies lose shard 0's Raft messages to and from each node that has logged a split's cut."""

from __future__ import annotations

import socket
import struct
import time
from contextlib import suppress

from far_links import FarCluster, spawn
from peer_wire import PeerWire
from rig import CONTROL, SetUpFailed, Skipped, at_once, eventually
from staggered_volumes import Copied

NODES = range(3)
SHARD_0, SHARD_1, NO_SHARD = 0, 1, 0x7F
FRAME_HEAD, RECORD_HEAD = 70, 11  # HEAD_BYTES of frame.rs and of records.rs, in core/model/src/messages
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
            with suppress(OSError, IndexError, struct.error), source.makefile("rb") as frames:
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                wire = PeerWire(self.misaddress)
                while header := frames.read(24):
                    word, cluster = struct.unpack_from("<IQ", header, 4)
                    payload = wire.rewrite(frames.read(word & 0xFFFFFF))
                    sink.sendall(header[:16] + struct.pack("<Q", self.checksum(payload, seed=cluster ^ word >> 24)) + payload)
            with suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)

        spawn(deliver)

    def records(self, payload: bytearray):
        """The place, the two nodes and the body of each record, in the workers' frames with which the payload begins."""
        nodes, start = {name: node for node, name in self.ids.items()}, 0
        while start + FRAME_HEAD <= len(payload):
            length, _, count, sender, receiver = struct.unpack_from("<IHH8s8s", payload, start)
            if sender not in nodes or receiver not in nodes:
                return
            at = start + FRAME_HEAD
            for _ in range(count):
                if at + RECORD_HEAD > len(payload):
                    return
                end = at + RECORD_HEAD + struct.unpack_from("<I", payload, at)[0]
                yield at, nodes[sender], nodes[receiver], payload[at + RECORD_HEAD : end]
                at = end
            start += length

    def misaddress(self, payload: bytearray) -> bytes:
        for at, sender, receiver, body in self.records(payload):
            ends = struct.unpack_from("<HH", payload, at + 4)
            is_within_parent = ends == (SHARD_0, SHARD_0)
            if is_within_parent and PUT_HANDOVER in body and PUT_OWNERSHIP in body and sender not in self.cutters:
                self.cutters.append(sender)
            is_stranded = is_within_parent and (sender in self.cutters or receiver in self.cutters)
            if is_stranded or (self.has_new_copy and ends in ((SHARD_0, SHARD_1), (SHARD_1, SHARD_1))):
                struct.pack_into("<H", payload, at + 6, NO_SHARD)
        if self.awaits_new_copy and DROP_COPY in payload:
            self.has_new_copy = True
        return bytes(payload)

    def fill(self) -> None:
        for number in range(200):
            self.client().insist("SET", f"too much for one message:{number}", "x" * 100_000)

    def watch_for_cuts(self) -> None:
        nodes = self.status()["nodes"]
        self.ids = {int(it["addr"].split(":")[1]) - self.port: struct.pack("<Q", int(it["id"][1:], 16)) for it in nodes}

    def strand_cuts(self) -> list[int]:
        """Returns the nodes, of which the first two have each logged a cut that nobody else has."""
        if CONTROL:
            self.command("split", "--key", "any")
            return list(NODES)
        self.watch_for_cuts()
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
        # The proxies cut shard 1's links when its copy begins. If it has a second voter by then, that deposes its leader.
        is_deposed = self.ids and self.has_new_copy and "but 1 rebuilt groups have no leader" in done.stdout
        if done.returncode and not is_deposed:
            raise SetUpFailed(f"recover said {done.stdout.strip()[-200:]!r}")
