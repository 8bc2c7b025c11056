"""Stock redis-py sends one pipeline over a slow link to an HAProxy that ends TLS, and the node behind it is paused."""

from __future__ import annotations

import socket
import subprocess
from collections import Counter
from pathlib import Path

import redis

from rig import BINARY, PORT, Cluster, require, unshare
from standstills import SO_MAX_PACING_RATE, pause_after

BYTES_PER_SECOND = 125_000
PROXY = """listen clients
  mode tcp
  timeout connect 5s
  timeout client 60s
  timeout server 60s
  bind 127.0.0.1:{port} ssl crt {pem}
  server node {node}
"""


def push_once(writes: int, elements: list[str]) -> None:
    """Pushes the elements to each of so many lists. None may get them twice."""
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
                send(cluster, certs / "ca.crt", writes, elements)
            finally:
                proxy.kill()


def send(cluster: Cluster, cert: Path, writes: int, elements: list[str]) -> None:
    # These two socket options only make loopback behave as a slow Ethernet link.
    link = dict(socket_keepalive=True, socket_keepalive_options={socket.TCP_MAXSEG: 1460})
    client = redis.Redis("localhost", PORT + 30, ssl=True, ssl_ca_certs=str(cert), socket_timeout=None, **link)
    connection = client.connection_pool.get_connection()
    connection._sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, BYTES_PER_SECOND)
    client.connection_pool.release(connection)
    first_id = client.client_id()
    keys = [f"{{mail}}{n}" for n in range(writes)]
    pipeline = client.pipeline(transaction=False)
    for name in keys:
        pipeline.rpush(name, *elements)
    pause_after(2, cluster)
    refused = sum(isinstance(reply, Exception) for reply in pipeline.execute(raise_on_error=False))
    other = cluster.client(1)
    counts = Counter(other.insist("LLEN", name) for name in keys)
    require(
        max(counts) == len(elements),
        f"of {writes} lists that were each sent one RPUSH of {len(elements)}, so many have each length: {dict(counts)}; "
        f"{refused} errors were reported, and the connection was replaced: {client.client_id() != first_id}",
    )
