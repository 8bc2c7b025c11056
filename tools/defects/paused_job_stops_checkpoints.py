"""Three nodes use the bucket under `backup --follow`. One node's `tallyport-job` process is paused with SIGSTOP, as by a debugger
or `pkill -STOP`. Checkpoints must go on within 45 seconds. With DEFECTS_CONTROL=1 the process is killed instead.

Promise: docs/operate/backup.md: "A job that a node does not finish goes to another node, and then to the command", and that
pausing may cost only time. (A pause of the whole node is handled.)

Cause: `Child::attend` (shell/cli/src/backup/on_node/child.rs) has a deadline only after `AwaitsBucket`. Otherwise it waits
for ever, the node goes on answering the command's questions, and `Errands::give` waits for as long as it does."""

import glob
import os
import signal
import subprocess
import time
from contextlib import suppress

from ranged_bucket import Bucket
from rig import BINARY, CONTROL, PORT, Cluster, Skipped, eventually, judge, require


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
        os.kill(jobs[0], signal.SIGKILL if CONTROL else signal.SIGSTOP)
        try:
            deadline = time.monotonic() + 55
            while time.monotonic() < deadline:
                client.pipeline([("INCR", tag + "coins") for tag in cluster.tags])
                time.sleep(0.1)
                require(
                    time.monotonic() - saves[-1] < 45,
                    f"no checkpoint for 45 s; it last said {log.read_text()[-150:]!r}",
                )
        finally:
            # The node may have killed it.
            with suppress(ProcessLookupError):
                os.kill(jobs[0], signal.SIGCONT)


judge(check)
