"""As in overtaken_redirect.py, a cut-off node answers MOVED. Another caller on that connection has begun a MULTI
block just behind it, and sends the rest two and a half seconds later. Its client sends a command again if the
connection was lost. The block must take effect whole or not at all.
The node ended the connection 2 seconds after its MOVED, although it had answered the first half of a block
(core/redis/src/session/calls.rs). So the second half ran by itself. The control sends the rest at once."""

import signal
import time

from rig import CONTROL, Client, Cluster, failed, judge, require


class RoutingCluster(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--cluster-listen": f"127.0.0.1:{self.port + 20 + node}"}


def is_error(reply, code):
    return failed(reply) and reply.code == code


def check():
    with RoutingCluster(memory_mib=512) as cluster:
        cluster.settle()
        tag = next(tag for tag in cluster.tags if cluster.locate(tag)[1] != 0)
        ann, bob = tag + "ann", tag + "bob"
        cluster.client(0).insist("SET", ann, "sword")
        client, deadline = Client(cluster.port + 20), time.monotonic() + 60
        for node in (1, 2):
            cluster.processes[node].send_signal(signal.SIGSTOP)
        while not is_error(client("GET", ann), "MOVED"):
            require(time.monotonic() < deadline, "a node that was cut off redirected nothing")
            time.sleep(0.02)
        for node in (1, 2):
            cluster.processes[node].send_signal(signal.SIGCONT)

        for command in [("MULTI",), ("DEL", ann), ("SET", bob, "sword"), ("EXEC",)]:
            if command[0] == "SET" and not CONTROL:
                time.sleep(2.5)
                cluster.settle()
            if is_error(client(*command), "NOREPLY"):
                client(*command)
        swords = cluster.client(1).insist("MGET", ann, bob)
        require(swords.count(b"sword") == 1, f"half of a block took effect, and left {swords}")


judge(check)
