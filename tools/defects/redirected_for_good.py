"""A node closes its cluster-mode port for being cut off, and the cut ends. One of its clients goes on sending
commands faster than it reads their replies. The node must serve them or end the connection, or the client never
writes again. The control sends one command."""

import threading
import time
from contextlib import suppress

from overtaken_redirect import RoutingCluster, cut_off_first_node, mend
from rig import CONTROL, Client, encode, judge, require

LIMIT = 20


def check():
    with RoutingCluster(memory_mib=512) as cluster:
        cluster.settle()
        key = next(tag for tag in cluster.tags if cluster.locate(tag)[1] != 0) + "owner"
        client = Client(cluster.cluster_port(0))
        client.insist("GET", key)
        cut_off_first_node(cluster)
        client.send([("SET", key, "bob")])
        mend(cluster)

        def stream():
            with suppress(OSError):
                while not CONTROL:
                    client.socket.sendall(encode(("SET", key, "bob")) * 3000)

        threading.Thread(target=stream, daemon=True).start()
        deadline = time.monotonic() + LIMIT
        with suppress(ConnectionError):
            while (replies := client.socket.recv(1 << 20)) and b"+OK" not in replies and not CONTROL:
                require(time.monotonic() < deadline, f"a connection is still refused after {LIMIT} s")


judge(check)
