"""The last release's `backup --follow` runs beside transfers between wallets, and this release's `export --part` reads it with
no --until. The parts must be refused, or their wallets must sum to what there is. With DEFECTS_CONTROL=1 this release
writes the backup too.

Promise: docs/operate/export.md: "If the backup is still growing ... A part without one is refused".

Cause: refuse_if_growing (shell/cli/src/backup/export.rs) believes a mark that only the new command writes, and takes
its absence for a stopped backup, although the last checkpoint is under a second old."""

import json
import random
import subprocess
import threading
import time

import rig
from releases import earlier
from rig import BINARY, CONTROL, Cluster, judge, require


def trade(client):
    while True:
        a, b = random.sample(range(300), 2)
        client.block([("INCRBY", a, amount := random.randrange(100)), ("DECRBY", b, amount)])


def check():
    rig.BINARY = writer = BINARY if CONTROL else earlier("LAST_BINARY")
    with Cluster(1, 6, 256) as cluster:
        threading.Thread(target=trade, args=(cluster.client(),), daemon=True).start()
        line = [writer, "backup", "--to", cluster.root / "b", "--follow", "--host", cluster.address(0)]
        cluster.processes["backup"], total = subprocess.Popen(line, stdout=subprocess.DEVNULL), 0
        for part in "0/2", "1/2":
            time.sleep(3)
            done = subprocess.run([BINARY, "export", "--from", cluster.root / "b", "--part", part], capture_output=True)
            if b"still growing" in done.stderr:
                return
            total += sum(int(json.loads(it)["value"]) for it in done.stdout.splitlines())
        require(total == 0, f"both parts were exported, and their wallets sum to {total}, not 0")


judge(check)
