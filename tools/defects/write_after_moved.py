"""A cluster-mode client with a stale map reads a key many times through a node that does not lead it, and then
writes on the same connection. The cluster is healthy and idle, so the write must succeed.

A read was answered MOVED to freshen the client's map, and a session then refused every write with OVERLOADED, in
case it belonged to the redirected read's pipeline. Stock clients hand that
error to the application. The control sends everything to the key's leader."""

import time

from rig import CONTROL, Client, Cluster, failed, judge, require

CONNECTIONS, READS = 6, 20


class RoutingCluster(Cluster):
    def cluster_port(self, node):
        return self.port + 20 + node

    def flags(self, node):
        return {**super().flags(node), "--cluster-listen": f"127.0.0.1:{self.cluster_port(node)}"}


def check():
    with RoutingCluster(memory_mib=512) as cluster:
        cluster.settle()
        wallet = next(tag for tag in cluster.tags if (cluster.locate(tag)[1] == 0) == bool(CONTROL)) + "wallet"
        refusals = []
        for number in range(CONNECTIONS):
            client = Client(cluster.cluster_port(0))
            client.insist("PING")
            for _ in range(READS):
                client("GET", wallet)
                time.sleep(0.012)
            reply = client(*(("TXN", f"{wallet}:{number}", "ADD", wallet, 1) if number % 2 else ("INCR", wallet)))
            refusals += [reply] if failed(reply) else []
        require(not refusals, f"{len(refusals)} of {CONNECTIONS} writes failed on a healthy cluster: {refusals[:1]}")


judge(check)
