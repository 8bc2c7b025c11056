"""A shared connection carries two writes of 20 KB a second, on a link of 1 Mbit/s that it fills to a third. Its
node is paused for three seconds, and is then healthy. The writes that waited may be refused, but within ten
seconds new ones must be taken again, as in stale_for_good.py.
Nothing but time tells this input from the backlog of late_behind_proxy.py. The control leaves out the pause."""

import signal
import socket
import threading
import time
from contextlib import suppress

from rig import CONTROL, Cluster, encode, judge, require

PAUSE, RECOVERY, BYTES_PER_SECOND, SEGMENT = 3, 10, 125_000, 1400


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        replies = []

        def load():
            """Like every client library, it connects again if the node hangs up."""
            while True:
                with suppress(OSError), socket.socket() as link:
                    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    link.connect(("127.0.0.1", cluster.port))
                    threading.Thread(target=send, args=[link], daemon=True).start()
                    for reply in link.makefile("rb"):
                        replies.append(reply)
                time.sleep(0.1)

        def send(link):
            """The segments come one by one, as they do from a slow link."""
            command = encode(("SET", "profile", "v" * 20_000))
            with suppress(OSError):
                while True:
                    for start in range(0, len(command), SEGMENT):
                        link.sendall(command[start : start + SEGMENT])
                        time.sleep(SEGMENT / BYTES_PER_SECOND)
                    time.sleep(0.33)

        threading.Thread(target=load, daemon=True).start()
        time.sleep(2)
        require(b"+OK\r\n" in replies, "nothing was written before the pause")
        if not CONTROL:
            cluster.processes[0].send_signal(signal.SIGSTOP)
            time.sleep(PAUSE)
            cluster.processes[0].send_signal(signal.SIGCONT)
        time.sleep(RECOVERY)
        replies.clear()
        time.sleep(5)
        taken, answered = replies.count(b"+OK\r\n"), len(replies)
        require(taken > answered / 2, f"from {RECOVERY} s after the pause, {taken} of {answered} writes were taken")


judge(check)
