"""History is on. Sixty connections ask a console for the history of a key that was last written by a
transaction of 7 MB, and are slow to take their pages. Then one asks for a key whose transaction is
longer than the node's memory as text. The node must stay within its --memory. Each of the console's
threads builds its page whole and copies it four times, and nothing counts or bounds those pages
(shell/server/src/web/console.rs:177)."""

import socket
import time

from crowd import MEMORY_MIB, require_within_memory
from rig import CONTROL, Cluster, at_once, judge

LONG_KEY = "h" * 4000


class WithConsole(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--http": f"127.0.0.1:{self.port + 20 + node}"}

    def ask(self, key):
        with socket.create_connection(("127.0.0.1", self.port + 20), 10) as connection:
            connection.sendall(f"GET /api/history?before=&key={key} HTTP/1.1\r\n\r\n".encode())
            connection.recv(12)
            time.sleep(4)


def check():
    with WithConsole(memory_mib=MEMORY_MIB) as cluster:
        client = cluster.client()
        client.insist("HISTORY", "ENABLE", 3600)
        for letter in "ab":
            value = letter * (10 if CONTROL else 1_000_000)
            client.insist("MSET", *[word for n in range(7) for word in (f"k{n}", value)])
        at_once(cluster.ask, ["k0"] * 60)
        require_within_memory(cluster, "sixty pages of the console")

        keys = [f"{LONG_KEY}{n}" for n in range(1 if CONTROL else 20)]
        for key in keys:
            client.insist("SADD", key, *range(1000))
        client.insist("DEL", *keys)
        cluster.ask(keys[0])
        require_within_memory(cluster, "one page of the console")


judge(check)
