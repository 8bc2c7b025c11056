"""History is on, and one transaction has written 3 MB. A node is paused for three seconds, during
which a client sends it a write, two requests for that transaction's history, and more commands. The
node must answer them in order and stay up. A long line of history is streamed, and no command may
run meanwhile (core/redis/src/resp/replies.rs:48). The session relies on the stream to fill its output,
but the output may be 4 MiB while stale writes are refused (core/connections/src/clients/backlog.rs:57)."""

import signal
import time

from rig import CONTROL, Cluster, brief, judge, require

PINGS = 4000


def check():
    with Cluster() as cluster:
        client, node = cluster.client(), cluster.processes[0]
        client.insist("HISTORY", "ENABLE", 3600)
        client.insist("MSET", *[word for n in range(3) for word in (f"{{a}}{n}", b"x" * 1_000_000)])
        history = ("HISTORY", "KEY", "{a}0")
        commands = [("SET", "late", 1), history, history, ("GET", "missing"), *[("PING",)] * PINGS]
        if not CONTROL:
            node.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
        client.send(commands)
        time.sleep(3)
        node.send_signal(signal.SIGCONT)
        replies = [client.receive() for _ in commands]
        time.sleep(1)
        require(node.poll() is None, f"the node ended with status {node.poll()}")
        require(replies[4:] == ["PONG"] * PINGS, f"the replies began {list(map(brief, replies[:5]))}")


judge(check)
