"""A client sends some writes and QUIT to a paused node, and closes its sending side, as `nc -N` does. When the node is
resumed, it must get all its replies and then the end of the stream (docs/reference/commands.md).
A node withholds the last byte of its replies until a backlog has ended, which it judges only when it has found the
socket empty (core/connections/src/clients/backlog.rs). After QUIT it reads no more, so it kept that byte and the
connection for good. The control leaves out the pause."""

import signal
import socket
import time
from contextlib import suppress

from rig import CONTROL, Cluster, encode, judge, require

PAUSE, PATIENCE, WRITES = 3, 10, 30


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        node, client = cluster.processes[0], cluster.client(0, PATIENCE)
        client.insist("PING")
        if not CONTROL:
            node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        client.socket.sendall(encode(("SET", "profile", "v" * 1000)) * WRITES + encode(("QUIT",)))
        client.socket.shutdown(socket.SHUT_WR)
        time.sleep(PAUSE)
        node.send_signal(signal.SIGCONT)

        replies, part = b"", None
        with suppress(TimeoutError):
            while part := client.socket.recv(4096):
                replies += part
        is_whole = replies.count(b"\r\n") == WRITES + 1 and part == b""
        require(is_whole, f"after {PATIENCE} s the connection was still open, and its replies ended with {replies[-6:]}")


judge(check)
