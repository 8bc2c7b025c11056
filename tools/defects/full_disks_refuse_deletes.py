"""History is on, and three small disks fill. The operator cures that as the runbook says, by deleting keys: 60,000
items with small values, with plain DELs that have no ID. All must be taken, as the previous release does. Instead they get
`UNAVAILABLE disk full` after about 21,000 keys on each shard, and then two keys a second pass.

docs/guarantees.md: "Full disks take deletes, across shards too, and give the space back." (P77, N22; only those with IDs are
said to be limited.) docs/runbook/full-disk.md: "Reads and deletes go on."

Cause: core/shard/src/limits/full_disk.rs charges a delete `recorded_bytes`, which is a bound for sizing log entries and is five
times the name and 300 bytes, and credits only the value's bytes. The bucket then refills at 1 KiB a second.
The control leaves history off."""

import os
import shutil
import subprocess
import time
import uuid

from rig import CONTROL, Cluster, SetUpFailed, brief, failed, judge, require, unshare

KEYS, BATCH = 60_000, 500


class SmallDisks(Cluster):
    def form(self):
        for node in range(self.size):
            self.dir(node).mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", self.dir(node)], check=True)
        super().form()

    def __exit__(self, *_):
        self.stop(*self.processes)
        for disk in filter(os.path.ismount, self.root.iterdir()):
            subprocess.run(["umount", disk])
        super().__exit__()

    def free_kib(self):
        return [shutil.disk_usage(self.dir(node)).free >> 10 for node in range(self.size)]

    def fill(self, until_refusals=25):
        client, value, refusals = self.client(), os.urandom(100_000), 0
        for n in range(4000):
            refusals = refusals + 1 if "disk full" in client("SET", f"filler:{n}", value) else 0
            if refusals == until_refusals:
                return
            # Slowly enough that the nodes see the end coming, and keep their reserve.
            time.sleep(0.2 if refusals else 0.004)
        raise SetUpFailed("the disks never filled")


def check():
    unshare("--mount", "mount")
    with SmallDisks(shards=1, memory_mib=256) as cluster:
        client = cluster.client()
        batches = [[f"item:{uuid.uuid4()}" for _ in range(at, at + BATCH)] for at in range(0, KEYS, BATCH)]
        for batch in batches:
            client.insist("MSET", *[word for key in batch for word in (key, "player:12345")])
        if not CONTROL:
            client.insist("HISTORY", "ENABLE", 86400)
        cluster.fill()
        for done, batch in enumerate(batches):
            # The application goes on, and takes any room that appears.
            client.pipeline([("SET", f"more:{done}:{n}", os.urandom(100_000)) for n in range(3)])
            deadline = time.monotonic() + 20
            while failed(reply := client("DEL", *batch)):
                seen = f"after {done * BATCH} of {KEYS} keys, a DEL of {BATCH} got {brief(reply)} for 20 s"
                require(time.monotonic() < deadline, f"{seen}, with {cluster.free_kib()} KiB free")
                time.sleep(0.5)


if __name__ == "__main__":
    judge(check)
