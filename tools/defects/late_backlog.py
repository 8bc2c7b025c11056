"""As in late_write.py, a client writes to a paused node, gives up, and sets the key to a newer value through
another node. But its write ends a pipeline that is larger than the node's receive window, and like a client
that shares a connection among its callers, it does not hang up. When the node is resumed, the acknowledged
value must stay. The node took its input for stale only until it first found the socket empty
(core/connections/src/clients.rs), and what the closed window had kept in the client's kernel came just after that.
The control sends the write by itself."""

import signal
import time

from rig import CONTROL, Cluster, at_once, judge, require

PAUSE = 10
# How many writes come first, and how large they are.
BACKLOGS = [(0, 0)] if CONTROL else [(2000, 100), (10_000, 100), (20, 20_000), (10, 100_000)]


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        other, node = cluster.client(1), cluster.processes[0]
        clients = {backlog: cluster.client(0) for backlog in BACKLOGS}
        for client in clients.values():
            client.insist("PING")
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for (count, size), client in clients.items():
            client.send([*(("SET", f"other:{n}", "v" * size) for n in range(count)), ("SET", f"owner:{count}", "ann")])
            require(client.socket, "the client's kernel did not take the pipeline")
        time.sleep(3)
        for count, _ in BACKLOGS:
            other.insist("SET", f"owner:{count}", "bob")
        time.sleep(PAUSE)

        node.send_signal(signal.SIGCONT)
        at_once(lambda backlog: [clients[backlog].receive() for _ in range(backlog[0] + 1)], BACKLOGS)
        late = [count for count, _ in BACKLOGS if other.insist("GET", f"owner:{count}") != b"bob"]
        require(not late, f"{len(late)} of {len(BACKLOGS)} writes replaced newer ones that were acknowledged {PAUSE} s before")
        time.sleep(1.5)
        for client in clients.values():
            require(client("SET", "fresh", 1) == "OK", "a connection still refuses new writes")


judge(check)
