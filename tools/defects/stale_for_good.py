"""A client streams small writes down one connection as fast as its node takes them, as a bulk load does. The node
is paused for three seconds, and is then healthy. The writes that waited may be refused, but within ten seconds
new ones must be taken again: pausing a node "may cost time" (README.md).
Nothing but time tells such a stream from the backlog of late_huge_backlog.py. The control leaves out the pause."""

import signal
import socket
import threading
import time
from contextlib import suppress

from rig import CONTROL, Cluster, encode, judge, require

PAUSE, RECOVERY = 3, 10


def check():
    with Cluster(memory_mib=1024) as cluster:
        cluster.settle()
        commands = b"".join(encode(("SET", f"{{load}}{n}", "v" * 100)) for n in range(10_000))
        counts, stop = {b"+OK": 0, b"\n": 0}, threading.Event()

        def load():
            """Like every client library, it connects again if the node hangs up."""
            while not stop.is_set():
                with suppress(OSError), socket.create_connection(("127.0.0.1", cluster.port), 20) as connection:
                    threading.Thread(target=send, args=[connection], daemon=True).start()
                    while not stop.is_set() and (replies := connection.recv(1 << 20)):
                        for word in counts:
                            counts[word] += replies.count(word)

        def send(connection):
            with suppress(OSError):
                while True:
                    connection.sendall(commands)

        threading.Thread(target=load, daemon=True).start()
        time.sleep(2)
        require(counts[b"+OK"], "nothing was written before the pause")
        if not CONTROL:
            cluster.processes[0].send_signal(signal.SIGSTOP)
            time.sleep(PAUSE)
            cluster.processes[0].send_signal(signal.SIGCONT)
        time.sleep(RECOVERY)
        before = dict(counts)
        time.sleep(5)
        stop.set()
        taken, answered = (counts[word] - before[word] for word in counts)
        require(taken > answered / 2, f"from {RECOVERY} s after the pause, {taken} of {answered} writes were taken")


judge(check)
