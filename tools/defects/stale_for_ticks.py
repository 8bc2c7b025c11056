"""As in stale_for_hours.py, but the server sends a hundred small writes at once, ten times a second. Forty seconds after
a pause of three, writes must be served.

The node sees just what it sees of resent_short_lines.py behind a proxy that holds the replies, so it did not hang up
until the client had taken 64 MiB (core/connections/src/clients/backlog.rs). The control sends ten at once."""

import signal
import threading
import time

from rig import CONTROL, Cluster, encode, judge, require, unsure

AT_ONCE, INTERVAL, PAUSE, WAIT = 10 if CONTROL else 100, 0.1, 3, 40


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client, replies, stop = cluster.client(), [], threading.Event()
        client.insist("PING")

        def send():
            while not stop.wait(INTERVAL):
                try:
                    client.socket.sendall(encode(("SET", "position", "12,34")) * AT_ONCE)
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
