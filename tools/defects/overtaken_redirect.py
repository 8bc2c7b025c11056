"""A cluster-mode client pipelines a GET and then a SET of the same key to a node that is cut off, and the network
delivers them in two segments. The GET is answered MOVED. Like stock clients, this one follows a redirect, sends a
command again if its connection was lost, and hands any other error to its caller. The GET must not see the SET,
since commands without an ID "take effect as if run in the order sent" (docs/reference/commands.md).
The node closed the connection with its MOVED (core/redis/src/session/redirects.rs), so the SET was lost, and was
sent again apart from the GET. The control sends no SET."""

import signal
import threading
import time

from rig import CONTROL, Client, Cluster, failed, judge, require


class RoutingCluster(Cluster):
    def cluster_port(self, node):
        return self.port + 20 + node

    def flags(self, node):
        return {**super().flags(node), "--cluster-listen": f"127.0.0.1:{self.cluster_port(node)}"}


def is_error(reply, code):
    return failed(reply) and reply.code == code


def check(pause, delay, writes=True):
    with RoutingCluster(memory_mib=512) as cluster:
        cluster.settle()
        key = next(tag for tag in cluster.tags if cluster.locate(tag)[1] != 0) + "owner"
        cluster.client(0).insist("SET", key, "ann")
        client, deadline = Client(cluster.cluster_port(0)), time.monotonic() + 60
        for node in (1, 2):
            cluster.processes[node].send_signal(signal.SIGSTOP)
        while not is_error(read := client("GET", key), "MOVED"):
            require(time.monotonic() < deadline, "a node that was cut off redirected nothing")
            time.sleep(0.02)
        if pause:
            cluster.processes[0].send_signal(signal.SIGSTOP)
            threading.Timer(pause, cluster.processes[0].send_signal, [signal.SIGCONT]).start()
        time.sleep(delay)
        written = client("SET", key, "bob") if writes else None
        for node in (1, 2):
            cluster.processes[node].send_signal(signal.SIGCONT)

        if is_error(written, "NOREPLY"):
            client.insist("SET", key, "bob")
        seen = Client(int(str(read).rsplit(":", 1)[1])).insist("GET", key)
        require(seen == b"ann", "a redirected read saw the write that was sent behind it")


if __name__ == "__main__":
    judge(lambda: check(pause=0, delay=0.2, writes=not CONTROL))
