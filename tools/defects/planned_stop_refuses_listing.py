"""Node 2 gets SIGTERM and exits. A client of node 0 then lists the channels, and must get no error. Instead it gets
UNAVAILABLE, once. In the control node 2 goes on running.

P65, docs/scaling.md: "Clients of other nodes get no errors because of" a SIGTERM.

Cause: a worker refuses a listing that a node has not answered, unless that node was silent before (`end_round` in
core/node/src/pubsub/publisher.rs). Nothing tells it that the node has stopped, and so has no subscribers."""

import signal

from rig import CONTROL, Cluster, failed, judge, require


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        if not CONTROL:
            cluster.stop(2, how=signal.SIGTERM)
        reply = cluster.client(0)("PUBSUB", "CHANNELS")
        require(not failed(reply), f"after a planned stop of another node, PUBSUB CHANNELS got {reply}")


judge(check)
