"""The callers of one connection keep 20 pairs of an INCR and a GET of 10 KB under way. The node gets SIGTERM while the
client stands still, as for a garbage collection. The client goes on 2.8 seconds after the signal, and reads to the end.

docs/reference/commands.md: a node that ends a connection "first delivers the replies to all the commands that it has
run", and gives up only "on a client that takes none of its replies for 3 seconds". Instead committed INCRs go unanswered.

Cause: once the kernel has taken the last reply, Linger::may_close (core/connections/src/clients/linger.rs) closes after
2 seconds without change in `undelivered`, although that is not 0. The client's next command resets the socket. The same
befalls a client that reads steadily at 30 KB/s, whose window opens less often. The control goes on after 1.5 seconds."""

import signal
import time
from contextlib import suppress

from rig import CONTROL, Cluster, encode, judge, require

UNDER_WAY, STALL = 20, 1.5 if CONTROL else 2.8


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client, answered = cluster.client(), 0
        client.insist("MSET", "count", 0, "profile", "x" * 10_000)
        pair = encode(("INCR", "count")) + encode(("GET", "profile"))
        client.socket.sendall(pair * UNDER_WAY)
        time.sleep(0.1)
        cluster.processes[0].send_signal(signal.SIGTERM)
        time.sleep(STALL)
        with suppress(OSError):
            while True:
                answered += isinstance(client.parse(), int)
                client.parse()
                with suppress(OSError):
                    client.socket.sendall(pair)
        committed = int(cluster.client(1).insist("GET", "count"))
        require(committed <= answered, f"a node that got SIGTERM committed {committed} INCRs and answered only {answered}")


judge(check)
