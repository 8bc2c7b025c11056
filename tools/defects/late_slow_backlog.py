"""As in late_backlog.py, a client sends a pipeline to a paused node, gives up without hanging up, and sets its
last key to a newer value through another node. But its link carries only 1 Mbit/s, so the 300 KB that the closed
window kept back take over two seconds to arrive. When the node is resumed, the acknowledged value must stay.
The node took only the first second of that backlog for stale (core/connections/src/clients.rs). The control's link
is fast."""

import signal
import socket
import threading
import time

from rig import CONTROL, Cluster, encode, judge, require

PAUSE, WRITES, BYTES_PER_SECOND, SO_MAX_PACING_RATE = 10, 3000, 125_000, 47


def check():
    with Cluster(memory_mib=512) as cluster, socket.socket() as link:
        cluster.settle()
        other, node = cluster.client(1), cluster.processes[0]
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        if not CONTROL:
            link.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, BYTES_PER_SECOND)
        link.connect(("127.0.0.1", cluster.port))
        time.sleep(0.5)
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        commands = [*(("SET", f"other:{n}", "v" * 100) for n in range(WRITES)), ("SET", "owner", "ann")]
        threading.Thread(target=link.send, args=[b"".join(map(encode, commands))], daemon=True).start()
        time.sleep(3)
        other.insist("SET", "owner", "bob")
        time.sleep(PAUSE)

        node.send_signal(signal.SIGCONT)
        time.sleep(8)
        owner = other.insist("GET", "owner")
        require(owner == b"bob", f"{owner} replaced a newer value that was acknowledged {PAUSE} s before the node resumed")


judge(check)
