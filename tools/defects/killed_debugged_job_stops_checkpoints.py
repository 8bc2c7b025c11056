"""As debugged_job_stops_checkpoints.py, but four seconds after the debugger has attached, the job's process gets `kill -9`, from
an operator or for want of memory. Checkpoints must go on within 45 seconds. With DEFECTS_CONTROL=1 it is paused by SIGSTOP.

Promise: docs/operate/backup.md: "a dead node, a paused job or a node with wrong credentials costs only time".

Cause: the socket closes, so `Child::run` calls `explain_end` (shell/cli/src/backup/on_node/child.rs), which still has the
unbounded `self.process.wait()` that was taken out of `Drop`."""

import ctypes
import glob
import os
import signal
import subprocess
import time

from ranged_bucket import Bucket
from rig import BINARY, CONTROL, PORT, Cluster, Skipped, eventually, judge, require

PTRACE_ATTACH, WALL = 16, 0x40000000


class Nodes(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--allow-backups": "s3://backups"}


def check():
    saves = []
    Bucket(
        PORT + 40,
        lambda method, name: saves.append(time.monotonic()) if method == "PUT" and "manifest" in name else None,
    )
    with Nodes(3, 6, 256) as cluster:
        cluster.settle()
        client, log = cluster.client(), cluster.root / "backup.log"
        line = [BINARY, "backup", "--host", cluster.address(0), "--to", "s3://backups/week", "--follow"]
        cluster.processes["backup"] = subprocess.Popen(line, stdout=log.open("w"), stderr=subprocess.STDOUT)
        eventually(30, lambda: "backed up" not in log.read_text() and "no snapshot", "backing up")
        lists = glob.glob(f"/proc/{cluster.processes[1].pid}/task/*/children")
        jobs = [int(it) for name in lists for it in open(name).read().split()]
        if not jobs:
            raise Skipped("needs a release whose jobs are processes")
        if CONTROL:
            os.kill(jobs[0], signal.SIGSTOP)
        elif ctypes.CDLL(None).ptrace(PTRACE_ATTACH, jobs[0], 0, 0):
            raise Skipped("needs permission to trace its own descendants")
        else:
            os.waitpid(jobs[0], WALL)
        for _ in range(40):
            client.pipeline([("INCR", tag + "coins") for tag in cluster.tags])
            time.sleep(0.1)
        os.kill(jobs[0], signal.SIGKILL)
        deadline = time.monotonic() + 50
        while time.monotonic() < deadline:
            client.pipeline([("INCR", tag + "coins") for tag in cluster.tags])
            time.sleep(0.1)
            logged = "does not answer" in cluster.log(1)
            require(
                time.monotonic() - saves[-1] < 45, f"no checkpoint for 45 s; the node logged a failed job: {logged}"
            )


judge(check)
