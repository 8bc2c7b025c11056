"""As in late_slow_backlog.py, a client on a link of 1 Mbit/s abandons its writes to a paused node, and sets the last
key to a newer value through another node. But it uses TLS, writes each command by itself, and goes through a load
balancer that passes on whatever arrives. When the node is resumed, the acknowledged value must stay.
A node takes input that keeps ending with a whole command for new (core/connections/src/clients/backlog.rs). It did not
see the part of a record that TLS held back, so such input ended with one wherever TCP had cut it. The control has no TLS."""

import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress

from rig import CONTROL, Client, Cluster, judge, require, unshare
from secure import SecureClient, SecureCluster

PAUSE, WRITES, BYTES_PER_SECOND, SO_MAX_PACING_RATE = 5, 6000, 125_000, 47


def balance(listener, port):
    def copy(source, target):
        with suppress(OSError):
            while part := source.recv(16_384):
                target.sendall(part)

    near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
    far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    far.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 15)
    threading.Thread(target=copy, args=[far, near], daemon=True).start()
    copy(near, far)


def check():
    unshare("--net", "ip")
    # Loopback would otherwise deliver forty segments at once, as no slow link does.
    subprocess.run(["ip", "link", "set", "lo", "up", "gso_max_segs", "2"], check=True)
    with (Cluster if CONTROL else SecureCluster)(memory_mib=512) as cluster, socket.socket() as listener:
        cluster.settle()
        other, node = cluster.client(1), cluster.processes[0]
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        threading.Thread(target=balance, args=[listener, cluster.port], daemon=True).start()
        port = listener.getsockname()[1]
        writer = Client(port, 20) if CONTROL else SecureClient(cluster, port, cluster.admin, 20)
        writer.insist("PING")
        writer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        writer.socket.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, BYTES_PER_SECOND)
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for command in [*(("SET", f"{{other}}{n}", "v" * 100) for n in range(WRITES)), ("SET", "owner", "ann")]:
            writer.send([command])
            require(writer.socket, "the client's kernel did not take the writes")
        time.sleep(3)
        other.insist("SET", "owner", "bob")
        time.sleep(PAUSE)

        node.send_signal(signal.SIGCONT)
        taken = [writer.receive() for _ in range(WRITES + 1)].count("OK")
        owner = other.insist("GET", "owner")
        require(owner == b"bob" and not taken, f"{taken} abandoned writes were run, and the newer value is now {owner}")


judge(check)
