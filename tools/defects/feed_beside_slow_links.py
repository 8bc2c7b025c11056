"""Seven nodes have --memory 256MiB, and the peer links of the four that hold no replica slow down to 2 Mbit/s. A
consumer on each of those keeps asking for a transaction of 7 MiB, which cannot reach it in time. A consumer on a
follower, whose links are fast, must still get that transaction.

The pages that waited on the slow links held all of the leader's budget, and any other was dropped
(shell/server/src/peers/send_queue.rs). The control has no consumer on a slow link."""

import os
import re
import socket
import threading
import time
from contextlib import suppress

from rig import CONTROL, Cluster, Skipped, brief, failed, judge, require
from slow_link import spawn

MIB, NODES, SLOW_BYTES_PER_SECOND, TRIES = 1 << 20, 7, 2e6 / 8, 5
slow_addresses = []


def pump(source, sink, ends):
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(16384):
            if any(address in ends for address in slow_addresses):
                time.sleep(len(data) / SLOW_BYTES_PER_SECOND)
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def connect(caller, port, address):
    with suppress(OSError):
        callee = socket.create_connection(("127.0.0.1", port))
        # A greeting begins with the dialler's address.
        ends = [address, *re.findall(rb"127\.0\.0\.1:\d{5}", caller.recv(4096, socket.MSG_PEEK))[:1]]
        spawn(pump, callee, caller, ends)
        pump(caller, callee, ends)


def proxy(listener, port, address):
    while True:
        spawn(connect, listener.accept()[0], port, address)


class SomeSlowLinks(Cluster):
    def advertised(self, node):
        return f"127.0.0.1:{self.peer_port(node) + 10}"

    def form(self):
        for node in range(NODES):
            port = self.peer_port(node)
            spawn(proxy, socket.create_server(("127.0.0.1", port + 10)), port, self.advertised(node).encode())
        super().form()

    def flags(self, node):
        seeds = ",".join(map(self.advertised, range(NODES)))
        return {**super().flags(node), "--peer-advertise": self.advertised(node), "--join": seeds}


def check():
    with SomeSlowLinks(size=NODES, shards=1, memory_mib=256) as cluster:
        cluster.client(timeout=20).insist("HISTORY", "ENABLE", 86400)
        cluster.settle()
        _, leader, replicas = cluster.locate("save")
        client = cluster.client(next(node for node in replicas if node != leader), 20)
        cursor = client.insist("CHANGES", "NOW")[0]
        reply = client.block([("SET", f"save:{n}", os.urandom(MIB)) for n in range(7)])
        if failed(reply):
            raise Skipped(f"the block got {brief(reply)}")
        time.sleep(2)
        while not (page := client.insist("CHANGES", "AFTER", cursor))[1]:
            cursor = page[0]
        others, done = [node for node in range(NODES) if node not in replicas], threading.Event()
        slow_addresses.extend(cluster.advertised(node).encode() for node in others)

        def consume(node):
            consumer = cluster.client(node, 20)
            while not done.wait(0.05):
                consumer("CHANGES", "AFTER", cursor)

        for node in [] if CONTROL else others:
            spawn(consume, node)
        time.sleep(4)
        try:
            for _ in range(TRIES):
                if not failed(reply := client("CHANGES", "AFTER", cursor)):
                    break
            require(not failed(reply), f"a consumer on fast links got {brief(reply)} {TRIES} times in a row")
        finally:
            done.set()


judge(check)
