"""Callers share a connection, on which one of them saves a profile of 5 KB in a block (MULTI, SET, EXEC) twenty times a
second. Every reply is read. The node is paused for three seconds. Within 25 s the writes must be served again, or the
connection closed, so that its client makes another.

N5: the refusal of writes after a standstill "ends within about 9 s". docs/known-bugs.md excepts only 32 or more commands at once.
Instead every write is refused until 1 GiB has been sent, which is three hours at this rate.

Cause: since a3d9c7ed, several commands of over 4 KiB together earn no credit (core/connections/src/clients/backlog.rs).
The control's profile has 3.5 KB."""

import signal
import threading
import time

from rig import CONTROL, Cluster, SetUpFailed, failed, judge, require

BLOCK = [("MULTI",), ("SET", "profile", "x" * (3500 if CONTROL else 5000)), ("EXEC",)]


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client, ended, refusals = cluster.client(timeout=60), threading.Event(), []
        client("PING")

        def send():
            while not ended.wait(0.05):
                client.send(BLOCK)

        def read():
            while True:
                reply = [client.receive() for _ in BLOCK][-1]
                if reply == "NOREPLY" or len(refusals) > 20 and not failed(reply):
                    return ended.set()
                if failed(reply):
                    refusals.append(reply)

        for part in (send, read):
            threading.Thread(target=part, daemon=True).start()
        time.sleep(1)
        cluster.processes[0].send_signal(signal.SIGSTOP)
        time.sleep(3)
        cluster.processes[0].send_signal(signal.SIGCONT)
        has_ended = ended.wait(25)
        ended.set()
        if not refusals:
            raise SetUpFailed("no write was refused")
        require(has_ended, f"25 s after the pause, {len(refusals)} writes have been refused, and still are: {refusals[-1]}")


judge(check)
