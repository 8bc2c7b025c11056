"""A cluster-mode client is answered MOVED, and goes on sending commands faster than it reads their replies. All are
refused, so the node must close the connection (docs/reference/commands.md), or the client never writes again.
The time until then ran only while no reply was left to send (core/redis/src/session/redirects.rs).
The control sends nothing more."""

import signal
import threading
import time
from contextlib import suppress

from overtaken_redirect import RoutingCluster, is_error
from rig import CONTROL, Client, encode, judge, require

LIMIT = 20


def check():
    with RoutingCluster(memory_mib=512) as cluster:
        cluster.settle()
        key = next(tag for tag in cluster.tags if cluster.locate(tag)[1] != 0) + "owner"
        client, deadline = Client(cluster.cluster_port(0)), time.monotonic() + 60
        for node in (1, 2):
            cluster.processes[node].send_signal(signal.SIGSTOP)
        while not is_error(client("GET", key), "MOVED"):
            require(time.monotonic() < deadline, "a node that was cut off redirected nothing")
            time.sleep(0.02)
        for node in (1, 2):
            cluster.processes[node].send_signal(signal.SIGCONT)

        def stream():
            with suppress(OSError):
                while not CONTROL:
                    client.socket.sendall(encode(("SET", key, "bob")) * 3000)

        threading.Thread(target=stream, daemon=True).start()
        deadline = time.monotonic() + LIMIT
        with suppress(ConnectionError):
            while client.socket.recv(1 << 20):
                require(time.monotonic() < deadline, f"a redirected connection is still refused after {LIMIT} s")


judge(check)
