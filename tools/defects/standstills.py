"""A node stands still for three seconds, while a client sends it writes without IDs."""

from __future__ import annotations

import signal
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from rig import CONTROL, Cluster, encode, require, unsure

PAUSE, TRIES, SO_MAX_PACING_RATE = 3, 4, 47
RECOVERY, CALLERS, WRITES = 10, 4, 1000


def pause_after(seconds: float, cluster: Cluster) -> None:
    """Pauses the first node so much later, in the background. The control leaves that out."""
    node = cluster.processes[0]

    def pause() -> None:
        time.sleep(seconds)
        node.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE)
        node.send_signal(signal.SIGCONT)

    if not CONTROL:
        threading.Thread(target=pause, daemon=True).start()


def in_pieces(at_once: int) -> Callable[[socket.socket, int, list[str]], None]:
    """A way to send a pipeline: so many INCRs at a time, twenty times a second."""

    def send(link: socket.socket, port: int, keys: list[str]) -> None:
        link.connect(("127.0.0.1", port))
        for first in range(0, len(keys), at_once):
            link.sendall(b"".join(encode(("INCR", key)) for key in keys[first : first + at_once]))
            time.sleep(0.05)

    return send


def count_once(
    keys: list[str], send: Callable[[socket.socket, int, list[str]], None], checked: int | None = None
) -> None:
    """Sends an INCR for each key, and all again if the connection breaks. None of the first `checked` may count twice."""
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        pause_after(1, cluster)
        for _ in range(TRIES):
            with suppress(OSError), socket.socket() as link:
                send(link, cluster.port, keys)
                with link.makefile("rb") as replies:
                    if all(replies.readline() for _ in keys):
                        break
        counts = Counter(int(value or 0) for value in cluster.client(1).insist("MGET", *keys[:checked]))
        seen = f"of {len(keys)} keys that were each sent one INCR, so many hold each value: {dict(counts)}"
        require(max(counts) == 1, seen)


def serve_again(writes: bytes, interval: float, wait: int = 40) -> None:
    """Sends these writes at each interval, on one connection. They must be served so long after a pause."""
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client, replies, stop = cluster.client(), [], threading.Event()
        client.insist("PING")

        def send() -> None:
            while not stop.wait(interval):
                with suppress(OSError, AttributeError):
                    client.socket.sendall(writes)

        def read() -> None:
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
        time.sleep(wait)
        seen = list(replies)
        stop.set()
        require(
            "OK" in seen[-20:],
            f"{wait} s after a pause of {PAUSE} s, {seen.count('OK')} of {len(seen)} writes were served, "
            f"the connection was closed {sum(map(unsure, seen))} times, and the last got {seen[-1]:.70}",
        )


def serve_callers_again(idle: int) -> None:
    """Four callers share a connection, beside so many idle ones. Each waits for the replies to a long pipeline."""
    with Cluster(memory_mib=1024) as cluster:
        cluster.settle()
        crowd = [cluster.client(0) for _ in range(idle)]
        for idler in crowd:
            idler.insist("PING")
        commands = [("SET", f"{{load}}{n}", "v" * 100) for n in range(WRITES)]
        client, replies = cluster.client(0, 20), []

        def load() -> None:
            for _ in range(CALLERS):
                client.send(commands)
            while True:
                replies.extend([client.receive() for _ in commands])
                client.send(commands)

        threading.Thread(target=load, daemon=True).start()
        time.sleep(2)
        require("OK" in replies, "nothing was written before the pause")
        if not CONTROL:
            cluster.processes[0].send_signal(signal.SIGSTOP)
            time.sleep(PAUSE)
            cluster.processes[0].send_signal(signal.SIGCONT)
        time.sleep(RECOVERY)
        replies.clear()
        time.sleep(5)
        taken, answered = replies.count("OK"), len(replies)
        require(taken > answered / 2, f"from {RECOVERY} s after the pause, {taken} of {answered} writes were taken")
