"""One direction of a connection between two nodes, for a proxy that changes the workers' frames on it.
It spells out the bytes of shell/server/src/peers and core/transport/src/packet.rs."""

from __future__ import annotations

import struct
from collections.abc import Callable

PACKET_HEAD, ITEM_HEAD = 11, 5
FRAME, PIECE, LAST_PIECE, ABANDON = 0, 1, 2, 5
ROW = 32
# No more than this of a large frame is shown.
SHOWN_BYTES = 128 << 10


def take_number(data: bytes, at: int) -> tuple[int, int]:
    number = shift = 0
    while True:
        number, shift, at = number | (data[at] & 0x7F) << shift, shift + 7, at + 1
        if data[at - 1] < 0x80:
            return number, at


def opens_link(greeting: bytes) -> bool:
    """Whether packets follow this greeting, and not letters."""
    if greeting[0] != 0:
        return False
    address, at = take_number(greeting, take_number(greeting, 1)[1])
    at += address
    return greeting[take_number(greeting, at + 1)[1] if greeting[at] else at + 1] == 1


class PeerWire:
    """`change` is given each workers' frame, or as much as has come of a large one, and keeps its length."""

    def __init__(self, change: Callable[[bytearray], bytes]) -> None:
        self.change = change
        self.is_link: bool | None = None
        self.named_slots: set[int] = set()
        self.pieces = b""

    def rewrite(self, payload: bytes) -> bytes:
        if self.is_link is None:
            self.is_link = opens_link(payload)
            return payload
        if not (self.is_link and payload):
            return payload
        changed, at = bytearray(payload), self.skip_gossip(payload) + PACKET_HEAD
        while at < len(payload):
            kind, length = struct.unpack_from("<BI", payload, at)
            start, at = at + ITEM_HEAD, at + ITEM_HEAD + length
            if kind in (FRAME, LAST_PIECE):
                start += 1 + 8 * payload[start]
            if kind == FRAME:
                changed[start:at] = self.change(changed[start:at])
            elif kind in (PIECE, LAST_PIECE) and (shown := len(self.pieces)) < SHOWN_BYTES:
                self.pieces += payload[start:at]
                changed[start:at] = self.change(bytearray(self.pieces))[shown:]
            if kind in (LAST_PIECE, ABANDON):
                self.pieces = b""
        return bytes(changed)

    def skip_gossip(self, payload: bytes) -> int:
        slots, at = take_number(payload, 0)
        while slots:
            for first in range(0, slots, ROW):
                width, row = payload[at], range(first, min(first + ROW, slots))
                start, at = at + 1, at + 1 + (len(row) * width + 7) // 8
                rises = int.from_bytes(payload[start:at], "little")
                for slot in row:
                    if rises >> (slot - first) * width & (1 << width) - 1 and slot not in self.named_slots:
                        self.named_slots.add(slot)
                        at = take_number(payload, at)[1]
            slots, at = take_number(payload, at)
        return at
