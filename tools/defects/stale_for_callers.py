"""Four callers share a connection. Each sends a pipeline of a thousand small writes, waits for all their replies, and
sends the next. Their node is paused for three seconds, and is then healthy. Within ten seconds their new writes must
be taken again, since "callers that wait for theirs can write again at once" (docs/reference/commands.md).
A node makes such callers fall quiet by withholding their replies, but did so only up to 64 KiB, which is 450 refusals
(core/connections/src/clients/backlog.rs). Beyond that it keeps back one byte, which stops only one of them.
The control leaves out the pause."""

import signal
import threading
import time

from rig import CONTROL, Cluster, judge, require

PAUSE, RECOVERY, CALLERS, WRITES = 3, 10, 4, 1000


def check():
    with Cluster(memory_mib=1024) as cluster:
        cluster.settle()
        commands = [("SET", f"{{load}}{n}", "v" * 100) for n in range(WRITES)]
        client, replies = cluster.client(0, 20), []

        def load():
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


judge(check)
