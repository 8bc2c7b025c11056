"""A block sells an item and publishes that, while the network holds back what is sent to its shard's nodes for about
three seconds. The block gets UNKNOWN, and the subscriber is closed. It does as the manual says: it reconnects,
subscribes and reads the item, which is still for sale. Then the block arrives and commits. The subscriber must get the
message or be closed again. In the control nothing is held back.

What must hold: a subscriber gets every message or is closed, unless the publisher's node dies.

Cause: `Publisher::answer` (core/node/src/pubsub/publisher.rs) makes one gap, dated when the block is given up. The
block can still commit after that, and nothing tells those who have subscribed since."""

import select
import socket
import threading
import time
from contextlib import suppress

from far_links import spawn
from rig import CONTROL, Broken, Cluster, SetUpFailed, failed, judge, unsure

SOLD = b"sold-to-the-highest-bidder"
released = threading.Event()


def pump(source, target):
    """Keeps each connection's bytes in order. One that carries the sale stands still until the release."""
    with suppress(OSError):
        while data := source.recv(1 << 16):
            if SOLD in data:
                released.wait()
            target.sendall(data)
    with suppress(OSError):
        target.shutdown(socket.SHUT_WR)


def proxy(listener, port):
    while True:
        near, _ = listener.accept()
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for source, target in (near, far), (far, near):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            spawn(pump, source, target)


class Proxied(Cluster):
    def flags(self, node):
        return super().flags(node) | {"--peer-advertise": f"127.0.0.1:{self.port + 30 + node}"}

    def form(self):
        for node in range(self.size):
            spawn(proxy, socket.create_server(("127.0.0.1", self.port + 30 + node)), self.peer_port(node))
        super().form()


def sell(cluster, key):
    cluster.settle()
    holders = cluster.locate(key)[2]
    near, far = (node for node in range(5) if node not in holders)
    publisher, subscriber, reader = cluster.client(near), cluster.client(far), cluster.client(far)
    publisher.insist("SET", key, "for sale")
    subscriber("SUBSCRIBE", key)
    released.set() if CONTROL else released.clear()
    began = time.monotonic()
    reply = publisher.block([("SET", key, SOLD), ("PUBLISH", key, "gone")])
    if failed(reply) and not unsure(reply):
        raise SetUpFailed(f"the block got {reply.code}")
    if select.select([subscriber.socket], [], [], 0.5)[0]:
        if not failed(subscriber.receive()):
            return
        subscriber("SUBSCRIBE", key)
    read = reader.insist("GET", key)
    released.set()
    held = time.monotonic() - began
    subscriber.socket.settimeout(12)
    try:
        subscriber.socket.recv(1)
    except TimeoutError:
        if reader.insist("GET", key) != read:
            raise Broken(
                f"a block that was held for {held:.1f} s committed after its subscriber had subscribed and "
                f"read {read.decode()!r}, and that was neither sent the message nor closed"
            ) from None
    except ConnectionError:
        pass


def check():
    with Proxied(size=5, shards=5, memory_mib=256) as cluster:
        for attempt in range(3):
            sell(cluster, f"sword-{attempt}")


judge(check)
