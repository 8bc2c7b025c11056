"""Many connections that do the same thing to a small node, and a verdict on its memory."""

import resource
import signal
import socket
import time

from bystander import peak_mib
from rig import Skipped, at_once, encode, require

MEMORY_MIB = 256
FILES = 20_000


def allow_many_files():
    if resource.getrlimit(resource.RLIMIT_NOFILE)[1] < FILES:
        raise Skipped(f"needs {FILES} open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES))


def repeat(cluster, connections, commands, seconds=5):
    """Each connection sends the commands to node 0, takes their replies, and sends them again."""
    deadline = time.monotonic() + seconds

    def send(_):
        client = cluster.client()
        while time.monotonic() < deadline:
            client.pipeline(commands)

    at_once(send, range(connections))


def pause_others(cluster):
    cluster.settle()
    for node in range(1, cluster.size):
        cluster.processes[node].send_signal(signal.SIGSTOP)


def widened(cluster, connections):
    """Clients of node 0 whose replies have been small, so that many ASYNC commands may be in flight."""
    clients = [cluster.client() for _ in range(connections)]
    for client in clients:
        client.pipeline([("ASYNC", 1, "GET", "missing")] * 300)
    return clients


def send_unread(clients, sent):
    """All send these bytes at once, and take no replies."""

    def send(client):
        try:
            client.socket.sendall(sent)
        except OSError:
            pass  # The node may close any of them.

    at_once(send, clients)


def send_without_majority(cluster, connections, commands):
    """Pauses the other nodes. Then one connection after another sends the commands to node 0."""
    pause_others(cluster)
    sent, sockets = b"".join(map(encode, commands)), []
    for _ in range(connections):
        sockets.append(socket.create_connection(("127.0.0.1", cluster.port), 10))
        try:
            sockets[-1].sendall(sent)
        except OSError:
            pass  # The node may close any of them.
    time.sleep(2)


def require_within_memory(cluster, cause):
    node = cluster.processes[0]
    require(node.poll() is None, f"{cause} ended the node with status {node.poll()}")
    peak = peak_mib(node)
    require(peak <= MEMORY_MIB, f"{cause} took a node to {peak} MiB with --memory {MEMORY_MIB}MiB")
