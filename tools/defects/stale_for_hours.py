"""A server's callers share one connection, and save a document of 5 KB twenty times a second. Each reply is read as it
comes. The node is paused once, for three seconds. Forty seconds later, writes must be served, on this connection or,
if the node has closed it, on the next.

The previous release promised that such refusals last "about nine seconds at most" (N5), and a program that relies on
that must keep working; a shard with a majority keeps serving (P6). Instead every write is refused, and the connection
stays open, until it has sent 1 GiB, which at this rate takes three hours.

Cause: Backlog::is_endless (core/connections/src/clients/backlog.rs) needs arrivals of at most 4 KiB, or pauses of 250 ms.
Larger writes that come more often give neither. The test's cases in pauses.rs leave out just that pair.
The control's documents have 3 KB."""

import signal
import threading
import time

from rig import CONTROL, Cluster, encode, judge, require, unsure

BYTES, INTERVAL, PAUSE, WAIT = 3000 if CONTROL else 5000, 0.05, 3, 40


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client, replies, stop = cluster.client(), [], threading.Event()
        client.insist("PING")

        def send():
            while not stop.wait(INTERVAL):
                try:
                    client.socket.sendall(encode(("SET", "document", "x" * BYTES)))
                except (OSError, AttributeError):
                    pass

        def read():
            while not stop.is_set():
                if unsure(reply := client.receive()):
                    client.send([])
                replies.append(reply)

        for work in (send, read):
            threading.Thread(target=work, daemon=True).start()
        time.sleep(1)
        cluster.processes[0].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE)
        replies.clear()
        cluster.processes[0].send_signal(signal.SIGCONT)
        time.sleep(WAIT)
        seen = list(replies)
        stop.set()
        require(
            "OK" in seen[-20:],
            f"{WAIT} s after a pause of {PAUSE} s, {seen.count('OK')} of {len(seen)} writes were served, "
            f"the connection was closed {sum(map(unsure, seen))} times, and the last got {seen[-1]:.70}",
        )


judge(check)
