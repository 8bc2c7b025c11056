"""A server's callers share one connection to the cluster-mode port, as with rueidis, redis-rs or StackExchange.Redis, and read
each reply as it comes. It has once made an INCR, and now only sends fifty GETs a second. Its node is cut off and closes the
port. The connection must end, so that the client goes to another node. It stays open, and every command is refused.

P102, and docs/clients.md: "its clients leave it as they would leave one that had died", and "A connection that many callers
share ends after any command."

Cause: `Departure::may_end` (core/connections/src/clients/departure.rs) now needs `may_be_cut_short`, which one write without
an ID makes false for the connection's whole life, unless its library is one of three. The control leaves out the INCR."""

import threading
import time
from collections import Counter
from contextlib import suppress

from overtaken_redirect import RoutingCluster, cut_off_first_node
from rig import CONTROL, Client, brief, encode, judge, require

WAIT = 30


def check():
    with RoutingCluster(memory_mib=512) as cluster:
        cluster.settle()
        client, replies, ended = Client(cluster.cluster_port(0), 60), Counter(), threading.Event()
        client.insist("GET" if CONTROL else "INCR", "coins")
        link = client.socket

        def send():
            with suppress(OSError):
                while not ended.wait(0.02):
                    link.sendall(encode(("GET", "coins")))

        def read():
            while (reply := client.receive()) != "NOREPLY":
                replies[brief(reply)] += 1
            ended.set()

        for work in send, read:
            threading.Thread(target=work, daemon=True).start()
        time.sleep(2)
        cut_off_first_node(cluster)
        require(ended.wait(WAIT), f"{WAIT} s after the port closed, the connection is open, and has got {dict(replies)}")


judge(check)
