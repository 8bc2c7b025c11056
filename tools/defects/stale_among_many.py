"""As in stale_for_callers.py, four callers that share a connection each wait for the replies to a long pipeline, and
their node is paused. But it has nine hundred other connections. Within ten seconds new writes must be taken again.
The node withheld no more replies than an even share of its spare memory, counting the idle connections too
(core/connections/src/clients.rs), so these callers never fell quiet. The control leaves out the pause."""

import signal
import threading
import time

from rig import CONTROL, Cluster, judge, require

PAUSE, RECOVERY, CALLERS, WRITES, IDLE = 3, 10, 4, 1000, 900


def check():
    with Cluster(memory_mib=1024) as cluster:
        cluster.settle()
        crowd = [cluster.client(0) for _ in range(IDLE)]
        for idler in crowd:
            idler.insist("PING")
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
