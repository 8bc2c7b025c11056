"""A node has lost its peers, and is sent thousands of requests of 30 to 60 KB. Their bytes are in guards,
in members to look up, or in the ECHOs of blocks with IDs whose clients hang up. The node must stay
within its --memory. A coordinator bounds the bytes of its requests, but counts only what they would
write (core/coordinator/src/coordinator.rs:697), so it takes these for small ones."""

import socket

from crowd import MEMORY_MIB, pause_others, require_within_memory, send_unread, widened
from rig import CONTROL, Cluster, encode, judge

TEXT = "x" * (10 if CONTROL else 30_000)


def overlap(cluster, command):
    clients = widened(cluster, 4)
    pause_others(cluster)
    send_unread(clients, b"".join(encode(("ASYNC", n, *command(n))) for n in range(8000)))


def hang_up(cluster):
    pause_others(cluster)
    sockets = []
    for n in range(9000):
        block = [("MULTI",), ("TXID", n), ("SET", n, 1), ("ECHO", TEXT), ("ECHO", TEXT), ("EXEC",)]
        sockets.append(socket.create_connection(("127.0.0.1", cluster.port), 10))
        try:
            sockets[-1].sendall(b"".join(map(encode, block)))
        except OSError:
            pass
        if len(sockets) > 100:
            sockets.pop(0).close()


RUNS = {
    "members to look up": lambda it: overlap(it, lambda n: ("SMISMEMBER", n, *[TEXT[:4000]] * 7)),
    "guards": lambda it: overlap(it, lambda n: ("TXN", f"id{n}", "IF", n, "EQ", TEXT, "SET", "k", 1)),
    "blocks with IDs": hang_up,
}


def check():
    for cause, run in RUNS.items():
        with Cluster(memory_mib=MEMORY_MIB) as cluster:
            run(cluster)
            require_within_memory(cluster, cause)


judge(check)
