"""As in late_backlog.py, a client sends a pipeline to a paused node, gives up without hanging up, and sets its
last key to a newer value through another node. But its machine is tuned for large buffers, and its kernel has
taken all 20 MB. When the node is resumed, the acknowledged value must stay.
A node took whatever followed 16 MiB of a backlog for new (core/connections/src/clients.rs). The control sends 10 MB."""

import signal
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Cluster, judge, require, unshare

PAUSE, WRITES = 5, 10_000 if CONTROL else 20_000


def check():
    unshare("--net", "ip")
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text(f"4096 {32 << 20} {32 << 20}")
    with Cluster(memory_mib=1024) as cluster:
        cluster.settle()
        writer, other, node = cluster.client(0, 30), cluster.client(1), cluster.processes[0]
        writer.insist("PING")
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        writer.send([*(("SET", f"{{other}}{n}", "v" * 1000) for n in range(WRITES)), ("SET", "owner", "ann")])
        require(writer.socket, "the client's kernel did not take the pipeline")
        time.sleep(3)
        other.insist("SET", "owner", "bob")
        time.sleep(PAUSE)

        node.send_signal(signal.SIGCONT)
        for _ in range(WRITES + 1):
            writer.receive()
        owner = other.insist("GET", "owner")
        require(owner == b"bob", f"{owner} replaced a newer value that was acknowledged {PAUSE} s before the node resumed")


judge(check)
