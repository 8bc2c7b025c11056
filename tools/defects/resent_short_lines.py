"""resent_whole_lines.py with short keys. A client writes one pipeline of INCRs as it makes them, fifty at a time, reads no
reply until the end, and sends it again if its connection breaks. The node is paused for three seconds.

docs/reference/commands.md: the node "does not close one that may be sending a single long pipeline, since its client
might repeat all of that". Instead it hangs up after nine seconds, and the INCRs from before the pause are made twice.

Cause: 32 arrivals of whole commands within 4 KiB pass for many callers (core/connections/src/clients/backlog.rs).
resent_whole_lines.py passes only because its keys have 107 bytes. The control leaves out the pause."""

import signal
import socket
import threading
import time
from collections import Counter
from contextlib import suppress

from rig import CONTROL, Cluster, encode, judge, require

WRITES, AT_ONCE, PAUSE, TRIES = 16_000, 50, 3, 4


def pause(node):
    time.sleep(1)
    node.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE)
    node.send_signal(signal.SIGCONT)


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        keys = [f"{{coins}}{n}" for n in range(WRITES)]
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
        counts = Counter(int(value or 0) for value in cluster.client(1).insist("MGET", *keys[:9000]))
        require(max(counts) == 1, f"of {WRITES} keys that were each sent one INCR, so many hold each value: {dict(counts)}")


judge(check)
