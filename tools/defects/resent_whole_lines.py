"""As in resent_after_hang_up.py, a client sends a whole pipeline of INCRs before it reads any reply, and sends it
again if its connection breaks. But its link is fast, and it writes its commands as it makes them, fifty at a
time. The node is paused for three seconds. Writes may be refused, but no key may be counted twice.
A node takes a connection whose reads end lines for a shared one, and hangs up on it 3 seconds after a standstill
(core/connections/src/clients.rs). The control leaves out the pause."""

import signal
import socket
import threading
import time
from collections import Counter
from contextlib import suppress

from rig import CONTROL, Cluster, encode, judge, require

WRITES, AT_ONCE, PAUSE, TRIES = 10_000, 50, 3, 4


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
            with suppress(OSError), socket.create_connection(("127.0.0.1", cluster.port)) as link:
                for first in range(0, WRITES, AT_ONCE):
                    link.sendall(b"".join(encode(("INCR", key)) for key in keys[first : first + AT_ONCE]))
                    time.sleep(0.05)
                with link.makefile("rb") as replies:
                    if all(replies.readline() for _ in keys):
                        break
        counts = Counter(int(value or 0) for value in cluster.client(1).insist("MGET", *keys))
        require(max(counts) == 1, f"of {WRITES} keys that were each sent one INCR, so many hold each value: {dict(counts)}")


judge(check)
