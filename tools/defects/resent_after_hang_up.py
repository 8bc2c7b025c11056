"""A client with no timeout sends a whole pipeline of INCRs before it reads any reply, and sends it again if its
connection breaks, as redis-py does. Its link is slow, so that takes ten seconds. The node is paused for three of
them. Writes may be refused, but no key may be counted twice: pausing a node "may cost time" (README.md).
A node hangs up on a client that is still sending 3 seconds after a standstill (core/connections/src/clients.rs). The
client's send then fails, so it never reads the replies to the writes that committed before the pause.
The control leaves out the pause."""

import signal
import socket
import threading
import time
from collections import Counter
from contextlib import suppress

from rig import CONTROL, Cluster, encode, judge, require

WRITES, PAUSE, TRIES, BYTES_PER_SECOND, SO_MAX_PACING_RATE = 10_000, 3, 4, 125_000, 47


def pause(node):
    time.sleep(1)
    node.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE)
    node.send_signal(signal.SIGCONT)


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        keys = [f"{{coins}}{n:0100}" for n in range(WRITES)]
        if not CONTROL:
            threading.Thread(target=pause, args=[cluster.processes[0]], daemon=True).start()
        for _ in range(TRIES):
            with suppress(OSError), socket.socket() as link:
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
                link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 15)
                link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
                link.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, BYTES_PER_SECOND)
                link.connect(("127.0.0.1", cluster.port))
                link.sendall(b"".join(encode(("INCR", key)) for key in keys))
                with link.makefile("rb") as replies:
                    if all(replies.readline() for _ in keys):
                        break
        counts = Counter(int(value or 0) for value in cluster.client(1).insist("MGET", *keys))
        require(max(counts) == 1, f"of {WRITES} keys that were each sent one INCR, so many hold each value: {dict(counts)}")


judge(check)
