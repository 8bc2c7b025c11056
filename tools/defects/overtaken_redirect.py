"""A cluster-mode client pipelines a GET and then a SET of the same key to a node that has just closed its port for
being cut off, and the network delivers them in two segments. Like stock clients, this one follows a redirect, sends
the commands that were unanswered again if its connection was lost, and hands any other error to its caller. The GET
must not see the SET, since commands without an ID "take effect as if run in the order sent"
(docs/reference/commands.md). And the connection must end. The control sends no SET."""

import signal
import socket
import threading
import time
from contextlib import suppress

from rig import CONTROL, Client, Cluster, encode, eventually, failed, judge, require


class RoutingCluster(Cluster):
    def cluster_port(self, node):
        return self.port + 20 + node

    def flags(self, node):
        return {**super().flags(node), "--cluster-listen": f"127.0.0.1:{self.cluster_port(node)}"}


def is_error(reply, code):
    return failed(reply) and reply.code == code


def cut_off_first_node(cluster):
    """Freezes the other nodes, and waits until the first has closed its cluster-mode port."""
    for node in (1, 2):
        cluster.processes[node].send_signal(signal.SIGSTOP)

    def is_open():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", cluster.cluster_port(0))) == 0 and "its port is open"

    eventually(60, is_open, "a node is cut off")


def mend(cluster):
    for node in (1, 2):
        cluster.processes[node].send_signal(signal.SIGCONT)


def check(pause, delay, writes=True):
    with RoutingCluster(memory_mib=512) as cluster:
        cluster.settle()
        key = next(tag for tag in cluster.tags if cluster.locate(tag)[1] != 0) + "owner"
        client = Client(cluster.cluster_port(0))
        client.insist("SET", key, "ann")
        cut_off_first_node(cluster)
        client.send([("GET", key)])
        if pause:
            time.sleep(0.1)
            cluster.processes[0].send_signal(signal.SIGSTOP)
            threading.Timer(pause, cluster.processes[0].send_signal, [signal.SIGCONT]).start()
        time.sleep(delay)
        with suppress(OSError):
            client.socket.sendall(encode(("SET", key, "bob") if writes else ("PING",)))
        read, written = client.receive(), client.receive()
        began = time.monotonic()
        require(is_error(client.receive(), "NOREPLY") and time.monotonic() - began < 9, "the connection did not end")
        mend(cluster)

        other = Client(cluster.cluster_port(1))
        require(other.insist("GET", key) == b"ann" or is_error(written, "UNKNOWN"), "an unanswered write was run")
        if is_error(read, "NOREPLY"):
            read = other.insist("GET", key)
        if writes and is_error(written, "NOREPLY"):
            other.insist("SET", key, "bob")
        if is_error(read, "MOVED"):
            read = other.insist("GET", key)
        require(read != b"bob", "a read saw the write that was sent behind it")


if __name__ == "__main__":
    judge(lambda: check(pause=0, delay=0.2, writes=not CONTROL))
