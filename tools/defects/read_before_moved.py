"""A cluster-mode client sends a pipeline of a GET, a TXN that adds to that key, and further TXNs. The network
holds those back, and they reach the node one by one when it has been cut off. If one is answered MOVED, the client
sends its whole pipeline again. The GET must not see the TXN that was behind it.

Only a read was spared a redirect after a write with an ID. The control
cuts no node off."""

import signal
import time

from rig import CONTROL, Client, Cluster, failed, judge, require


class RoutingCluster(Cluster):
    def cluster_port(self, node):
        return self.port + 20 + node

    def flags(self, node):
        return {**super().flags(node), "--cluster-listen": f"127.0.0.1:{self.cluster_port(node)}"}


def check():
    with RoutingCluster(memory_mib=512) as cluster:
        cluster.settle()
        tag = next(tag for tag in cluster.tags if cluster.locate(tag)[1] != 0)
        wallet = tag + "wallet"
        pipeline = [("GET", wallet), *(("TXN", f"{tag}{n}", "ADD", wallet, 1) for n in range(16))]
        client, peers = Client(cluster.cluster_port(0)), [] if CONTROL else [1, 2]
        replies = client.pipeline(pipeline[:2])
        for node in peers:
            cluster.processes[node].send_signal(signal.SIGSTOP)
        for command in pipeline[2:]:
            time.sleep(0.1)
            replies.append(client(*command))
        for node in peers:
            cluster.processes[node].send_signal(signal.SIGCONT)
        if any(failed(reply) and reply.code == "MOVED" for reply in replies):
            replies = [Client(cluster.cluster_port(1)).insist(*command) for command in pipeline]
        require(replies[0] is None, f"the GET returned {replies[0]}, from a TXN that was behind it")


judge(check)
