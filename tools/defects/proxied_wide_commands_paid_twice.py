"""As proxied_pipeline_paid_twice, but stock redis-py's pipeline has 320 RPUSHes of two elements of 3,200 bytes each.
The node is paused for three seconds. No list may get its elements twice.

P26, and docs/reference/commands.md: after a standstill the node "does not close one that may be sending a single long
pipeline". Instead it hangs up, and redis-py repeats the pipeline and reports success.

Cause: a command of over 6,000 bytes with no such argument is one buffer of redis-py, so one TLS record, and one stop.
`commands_since_stop <= 1` (core/connections/src/clients/backlog.rs) gives it full credit. The control leaves out the pause."""

import signal
import socket
import subprocess
import threading
import time
from collections import Counter

import redis

from rig import BINARY, CONTROL, PORT, Cluster, judge, require, unshare

WRITES, PAUSE, BYTES_PER_SECOND, SO_MAX_PACING_RATE = 320, 3, 125_000, 47
PROXY = """listen clients
  mode tcp
  timeout connect 5s
  timeout client 60s
  timeout server 60s
  bind 127.0.0.1:{port} ssl crt {pem}
  server node {node}
"""


def pause(node):
    time.sleep(2)
    node.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE)
    node.send_signal(signal.SIGCONT)


def check():
    unshare("--net", "ip", "haproxy")
    subprocess.run(["ip", "link", "set", "lo", "up", "gso_max_segs", "2"], check=True)
    with Cluster(memory_mib=512) as cluster:
        certs = cluster.root / "certs"
        subprocess.run([BINARY, "certs", "--dir", certs], check=True, capture_output=True)
        own, pem, settings = certs / "nodes" / "localhost", cluster.root / "proxy.pem", cluster.root / "proxy.cfg"
        pem.write_text((own / "node.crt").read_text() + (own / "node.key").read_text())
        settings.write_text(PROXY.format(port=PORT + 30, pem=pem, node=cluster.address(0)))
        with subprocess.Popen(["haproxy", "-q", "-db", "-f", settings]) as proxy:
            try:
                cluster.settle()
                send(cluster, certs / "ca.crt")
            finally:
                proxy.kill()


def send(cluster, cert):
    # These two socket options only make loopback behave as a slow Ethernet link.
    link = dict(socket_keepalive=True, socket_keepalive_options={socket.TCP_MAXSEG: 1460})
    client = redis.Redis("localhost", PORT + 30, ssl=True, ssl_ca_certs=str(cert), socket_timeout=None, **link)
    connection = client.connection_pool.get_connection()
    connection._sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, BYTES_PER_SECOND)
    client.connection_pool.release(connection)
    first_id = client.client_id()
    keys = [f"{{mail}}{n}" for n in range(WRITES)]
    pipeline = client.pipeline(transaction=False)
    for name in keys:
        pipeline.rpush(name, "x" * 3200, "y" * 3200)
    if not CONTROL:
        threading.Thread(target=pause, args=[cluster.processes[0]], daemon=True).start()
    refused = sum(isinstance(reply, Exception) for reply in pipeline.execute(raise_on_error=False))
    other = cluster.client(1)
    counts = Counter(other.insist("LLEN", name) for name in keys)
    require(
        max(counts) == 2,
        f"of {WRITES} lists that were each sent one RPUSH of two elements, so many have each length: {dict(counts)}; "
        f"{refused} errors were reported, and the connection was replaced: {client.client_id() != first_id}",
    )


judge(check)
