"""Three nodes have --allow-backups. One of them gets no answer from the bucket, as behind a firewall, a hung proxy or a wrong
route, while the command and the other nodes reach it. `backup --follow` runs beside a light load. Once it has
printed `backed up`, its checkpoints must go on, as they do when that node is dead. Here they may be 20 seconds apart.
Instead there are none for 60 seconds of every 90, for as long as the fault lasts. A loss of the cluster would then cost a
minute of commits, a standby lags as much, and SIGTERM mostly exits with 1. The shipped alert, at 300 seconds, stays silent.
If no node reaches the bucket, a backup copies about one shard a minute. In the control every node reaches it.

It breaks "makes a checkpoint every second" and "A job that a node does not finish is given to another node"
(docs/operate/backup.md), with a fault on one node that leaves every shard healthy.

Cause: the node tries its first request for the whole of TIMEOUT (shell/cli/src/backup/store.rs:110, through
on_node.rs:106), and Errands::give (shell/cli/src/backup/errands.rs:154) waits for as long as the node answers, though the job
has got through no bytes. The node is then shunned for only 30 seconds (errands.rs:32), after which a checkpoint's own job is
what tries it again."""

import os
import socket
import subprocess
import time

from bucket import Bucket
from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, judge, require

SILENT = PORT + 41


class Nodes(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--allow-backups": "s3://backups"}

    def options(self, node):
        return (
            {"env": {**os.environ, "AWS_ENDPOINT": f"http://127.0.0.1:{SILENT}"}} if node == 1 and not CONTROL else {}
        )


def check():
    saves = []
    Bucket(
        lambda method, name: (
            saves.append(time.monotonic()) if (method, name[-13:]) == ("PUT", "manifest.json") else None
        )
    )
    with socket.create_server(("127.0.0.1", SILENT)), Nodes(memory_mib=512) as cluster:
        cluster.settle()
        client, log = cluster.client(), cluster.root / "backup.log"
        client.insist("MSET", *[word for n in range(2000) for word in (f"wallet:{n}", n)])
        line = [BINARY, "backup", "--host", cluster.address(0), "--to", "s3://backups/week", "--follow"]
        backup = subprocess.Popen(line, stdout=log.open("w"), stderr=subprocess.STDOUT)
        try:
            deadline = time.monotonic() + 90
            while "backed up" not in log.read_text():
                if time.monotonic() > deadline or backup.poll() is not None:
                    raise SetUpFailed(f"there is no snapshot: {log.read_text()[-200:]}")
                time.sleep(0.2)
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                client.pipeline([("INCR", tag + "coins") for tag in cluster.tags])
                time.sleep(0.1)
                require(
                    time.monotonic() - saves[-1] < 20,
                    "the backup has made no checkpoint for 20 s, though every shard serves",
                )
        finally:
            backup.kill()


judge(check)
