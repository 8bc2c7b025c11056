"""Two of three disks fill, and the roomy node leads all six shards. History is off. The operator gives keys of 900 bytes a time to
live, each once. That may be refused, but must not use up the followers' reserves: reads and deletes must still be served (P77;
journal/bugs/storage/lifetimes-exhaust-followers.md). The control has values of 20 bytes."""

import os
import subprocess
import time
import uuid

from full_disks_refuse_deletes import SmallDisks
from rig import CONTROL, Cluster, brief, eventually, failed, judge, unshare


class UnevenDisks(SmallDisks):
    def form(self):
        for node, size in enumerate((500, 200, 200)):
            self.dir(node).mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m", "none", self.dir(node)], check=True)
        Cluster.form(self)


def check():
    unshare("--mount", "mount")
    with UnevenDisks(shards=6, memory_mib=256) as cluster:
        client, batches = cluster.client(), [[f"item:{uuid.uuid4()}" for _ in range(500)] for _ in range(120)]
        for batch in batches:
            client.insist("MSET", *[word for key in batch for word in (key, os.urandom(20 if CONTROL else 900))])
        cluster.fill()
        before, taken = cluster.free_kib(), 0
        for batch in batches:
            taken += (count := client.pipeline([("EXPIRE", key, 600) for key in batch]).count(1))
            if not count:
                break
        time.sleep(5)

        def refusals():
            commands = ("GET", batches[0][0]), ("DEL", *[f"filler:{n}" for n in range(50)])
            return ", ".join(f"{it[0]} gets {brief(reply)}" for it in commands if failed(reply := client(*it)))

        eventually(40, refusals, f"{taken} EXPIREs took the disks from {before} to {cluster.free_kib()} KiB free")


judge(check)
