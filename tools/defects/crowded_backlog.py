"""As in late_backlog.py, clients abandon pipelines that are larger than a paused node's receive window, and
set their last keys to newer values through another node. But three thousand other connections have each sent a
burst of reads meanwhile. When the node is resumed, the acknowledged values must stay. The rest of a backlog
was stale only if the node *read* it within a second (core/connections/src/clients.rs), and in such a crowd a
connection waits longer than that for its turn. The control has no crowd."""

import resource
import signal
import socket
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Cluster, Skipped, at_once, judge, require, unshare

CROWD, WRITERS, PAUSE = 0 if CONTROL else 3000, 10, 4


def check():
    unshare("--net", "ip")
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    # A socket then holds less than the node reads at once.
    Path("/proc/sys/net/ipv4/tcp_rmem").write_text("4096 65536 65536")
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 1048576 4194304")
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if most < 2 * CROWD:
        raise Skipped("needs more open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with Cluster() as cluster:
        cluster.settle()
        other, node = cluster.client(1), cluster.processes[0]
        writers = [cluster.client(0, 60) for _ in range(WRITERS)]
        for writer in writers:
            writer.insist("PING")
        crowd = [socket.create_connection(("127.0.0.1", cluster.port)) for _ in range(CROWD)]
        time.sleep(1)
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        burst = b"".join(b"ASYNC %d GET k%d\r\n" % (n, n) for n in range(700))
        for connection in crowd:
            connection.sendall(burst)
        counts = [1000 + 300 * n for n in range(WRITERS)]
        for writer, count in zip(writers, counts):
            writer.send([*(("SET", f"other:{n}", "v" * 100) for n in range(count)), ("SET", f"owner:{count}", "ann")])
            require(writer.socket, "the client's kernel did not take the pipeline")
        time.sleep(3)
        for count in counts:
            other.insist("SET", f"owner:{count}", "bob")
        time.sleep(PAUSE)

        node.send_signal(signal.SIGCONT)
        at_once(lambda pair: [pair[0].receive() for _ in range(pair[1] + 1)], zip(writers, counts))
        late = [count for count in counts if other.insist("GET", f"owner:{count}") != b"bob"]
        require(not late, f"{len(late)} of {WRITERS} writes replaced newer ones that were acknowledged {PAUSE} s before")


judge(check)
