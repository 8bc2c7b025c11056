"""As in late_slow_backlog.py, a client on a link of 1 Mbit/s sends a pipeline to a paused node, gives up without
hanging up, and sets its last key to a newer value through another node. The node is resumed, but half a second
later it stands still again for a second and a half. The acknowledged value must stay: a large backlog is stale
until the connection "has been quiet for over a second" (docs/reference/commands.md), and this client never stops.
The node took a second in which it had read nothing for one in which nothing was sent
(core/connections/src/clients.rs). The control leaves out the second pause."""

import signal
import socket
import threading
import time

from rig import CONTROL, Cluster, encode, judge, require

PAUSE, STUTTER, WRITES, BYTES_PER_SECOND, SO_MAX_PACING_RATE = 10, 1.5, 3000, 125_000, 47


def check():
    with Cluster(memory_mib=512) as cluster, socket.socket() as link:
        cluster.settle()
        other, node = cluster.client(1), cluster.processes[0]
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        link.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, BYTES_PER_SECOND)
        link.connect(("127.0.0.1", cluster.port))
        time.sleep(0.5)
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        commands = [*(("SET", f"{{other}}{n}", "v" * 100) for n in range(WRITES)), ("SET", "owner", "ann")]
        threading.Thread(target=link.send, args=[b"".join(map(encode, commands))], daemon=True).start()
        time.sleep(3)
        other.insist("SET", "owner", "bob")
        time.sleep(PAUSE)

        node.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        if not CONTROL:
            node.send_signal(signal.SIGSTOP)
            time.sleep(STUTTER)
            node.send_signal(signal.SIGCONT)
        time.sleep(8)
        owner = other.insist("GET", "owner")
        require(owner == b"bob", f"{owner} replaced a newer value that was acknowledged {PAUSE} s before the node resumed")


judge(check)
