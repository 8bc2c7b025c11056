"""As in resent_short_lines.py, a client reads no reply until it has sent its whole pipeline, and sends it again if its
connection breaks. But it writes one INCR at a time, twenty a second. No key may be counted twice.

Its kernel has room for all the refusals, so the node sees just what it sees in stale_for_hours.py, and it hung up
(core/connections/src/clients/backlog.rs). The control leaves out the pause."""

import signal
import socket
import threading
import time
from collections import Counter
from contextlib import suppress

from rig import CONTROL, Cluster, encode, judge, require

WRITES, AT_ONCE, PAUSE, TRIES = 320, 1, 3, 4


def pause(node):
    time.sleep(1)
    node.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE)
    node.send_signal(signal.SIGCONT)


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        keys = [f"{{coins}}{n:01000}" for n in range(WRITES)]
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
