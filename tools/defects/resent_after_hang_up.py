"""A client with no timeout sends a whole pipeline of INCRs before it reads any reply, and sends it again if its
connection breaks, as redis-py does. Its link is slow, so that takes ten seconds. The node is paused for three of
them. Writes may be refused, but no key may be counted twice: pausing a node "may cost time" (README.md).
A node hangs up on a client that is still sending 3 seconds after a standstill (core/connections/src/clients.rs). The
client's send then fails, so it never reads the replies to the writes that committed before the pause.
The control leaves out the pause."""

import socket

from rig import encode, judge
from standstills import SO_MAX_PACING_RATE, count_once

WRITES, BYTES_PER_SECOND = 10_000, 125_000


def send_slowly(link, port, keys):
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 15)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    link.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, BYTES_PER_SECOND)
    link.connect(("127.0.0.1", port))
    link.sendall(b"".join(encode(("INCR", key)) for key in keys))


judge(lambda: count_once([f"{{coins}}{n:0100}" for n in range(WRITES)], send_slowly))
