"""As in late_slow_backlog.py, a client on a link of 1 Mbit/s abandons a pipeline to a paused node, and sets its
last key to a newer value through another node. But the node's sockets hold less than 32 KiB. When the node is
resumed, the acknowledged value must stay.
Only a read of 32 KiB made a backlog large, and any other was stale for just a second (core/connections/src/clients.rs).
The control's sockets are of the usual size."""

import signal
import socket
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Cluster, encode, judge, require, unshare

PAUSE, WRITES, BYTES_PER_SECOND, SO_MAX_PACING_RATE = 5, 3000, 125_000, 47


def check():
    unshare("--net", "ip")
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 1048576 4194304")
    if not CONTROL:
        Path("/proc/sys/net/ipv4/tcp_rmem").write_text("4096 32768 4194304")
    with Cluster(memory_mib=512) as cluster, socket.socket() as link:
        cluster.settle()
        other, node = cluster.client(1), cluster.processes[0]
        link.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, BYTES_PER_SECOND)
        link.connect(("127.0.0.1", cluster.port))
        time.sleep(0.5)
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        commands = [*(("SET", f"other:{n}", "v" * 100) for n in range(WRITES)), ("SET", "owner", "ann")]
        link.sendall(b"".join(map(encode, commands)))
        time.sleep(3)
        other.insist("SET", "owner", "bob")
        time.sleep(PAUSE)

        node.send_signal(signal.SIGCONT)
        time.sleep(8)
        owner = other.insist("GET", "owner")
        require(owner == b"bob", f"{owner} replaced a newer value that was acknowledged {PAUSE} s before the node resumed")


judge(check)
