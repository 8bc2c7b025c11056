"""Three small disks fill. History is off. The operator cures that as the runbook says, and gives keys of 900 bytes a time to
live, each once. Those EXPIREs may be refused, but reads and deletes must still be served. Instead about 18,000 of them
use up the reserve and the ballast, and the shard serves nothing more.

docs/guarantees.md: "Full disks take deletes ... A node refuses writes while it still has a reserve." (P77)
docs/runbook/full-disk.md: "or give them a time to live with `EXPIRE`", "Reads and deletes go on."

Cause: a key's head holds both its expiry and any short value, so EXPIRE writes the value again. `left_behind` in
core/shard/src/limits/full_disk.rs charges only for the index row, and nothing for a renewal. The control has values of 20 bytes."""

import os
import uuid

from full_disks_refuse_deletes import SmallDisks
from rig import CONTROL, brief, eventually, failed, judge, unshare


def check():
    unshare("--mount", "mount")
    with SmallDisks(shards=1, memory_mib=256) as cluster:
        client, batches = cluster.client(), [[f"item:{uuid.uuid4()}" for _ in range(500)] for _ in range(120)]
        for batch in batches:
            client.insist("MSET", *[word for key in batch for word in (key, os.urandom(20 if CONTROL else 900))])
        cluster.fill()
        before, taken = cluster.free_kib(), 0
        for batch in batches:
            taken += (count := client.pipeline([("EXPIRE", key, 600) for key in batch]).count(1))
            if not count:
                break

        def refusals():
            commands = ("GET", batches[0][0]), ("DEL", *[f"filler:{n}" for n in range(50)])
            return ", ".join(f"{it[0]} gets {brief(reply)}" for it in commands if failed(reply := client(*it)))

        eventually(60, refusals, f"{taken} EXPIREs took the full disks from {before} to {cluster.free_kib()} KiB free")


judge(check)
