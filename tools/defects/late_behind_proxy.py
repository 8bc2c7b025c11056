"""As in late_under_tls.py, a client on a link of 1 Mbit/s abandons its writes to a paused node, and sets the last key
to a newer value through another node. But its TLS ends at HAProxy, which passes on the plain text. When the node is
resumed, the acknowledged value must stay.
The proxy decrypts whole records, so the backlog reaches the node in short pieces that end with commands, just as new
writes do, and eight of those ended it (core/connections/src/clients/backlog.rs).
The control's proxy passes on plain TCP."""

import signal
import socket
import ssl
import subprocess
import time

from rig import BINARY, CONTROL, Cluster, encode, judge, require, unshare

PAUSE, WRITES, BYTES_PER_SECOND, SO_MAX_PACING_RATE = 5, 6000, 125_000, 47
PROXY = """global
  tune.sndbuf.server 32768
listen clients
  mode tcp
  timeout connect 5s
  timeout client 60s
  timeout server 60s
  bind 127.0.0.1:{port} mss 1400 {tls}
  server node {node}
"""


def check():
    unshare("--net", "ip", "haproxy")
    subprocess.run(["ip", "link", "set", "lo", "up", "gso_max_segs", "2"], check=True)
    with Cluster(memory_mib=512) as cluster:
        certs, port = cluster.root / "certs", cluster.port + 20
        subprocess.run([BINARY, "certs", "--dir", certs], check=True, capture_output=True)
        own, pem, settings = certs / "nodes" / "localhost", cluster.root / "proxy.pem", cluster.root / "proxy.cfg"
        pem.write_text((own / "node.crt").read_text() + (own / "node.key").read_text())
        settings.write_text(PROXY.format(port=port, tls="" if CONTROL else f"ssl crt {pem}", node=cluster.address(0)))
        with subprocess.Popen(["haproxy", "-q", "-db", "-f", settings]) as proxy:
            try:
                cluster.settle()
                link = socket.create_connection(("127.0.0.1", port), 20)
                if not CONTROL:
                    link = ssl.create_default_context(cafile=certs / "ca.crt").wrap_socket(link, server_hostname="localhost")
                abandon(cluster, link)
            finally:
                proxy.kill()


def abandon(cluster, link):
    other, node, replies = cluster.client(1), cluster.processes[0], link.makefile("rb")
    link.sendall(encode(("PING",)))
    replies.readline()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    link.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, BYTES_PER_SECOND)
    node.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    for command in [*(("SET", f"{{other}}{n}", "v" * 100) for n in range(WRITES)), ("SET", "owner", "ann")]:
        link.sendall(encode(command))
    time.sleep(3)
    other.insist("SET", "owner", "bob")
    time.sleep(PAUSE)

    node.send_signal(signal.SIGCONT)
    taken = [replies.readline() for _ in range(WRITES + 1)].count(b"+OK\r\n")
    owner = other.insist("GET", "owner")
    require(owner == b"bob" and not taken, f"{taken} abandoned writes were run, and the newer value is now {owner}")


judge(check)
