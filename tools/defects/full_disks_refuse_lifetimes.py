"""Three small disks fill. History is off. The operator cures that as the runbook says, and gives 60,000 keys
a time to live of ten minutes, with no ID. The previous release takes them all. Now a shard takes about 48,000, and then very few.

docs/runbook/full-disk.md: "Delete keys ... or give them a time to live with `EXPIRE`." Only commands with an ID are said to be limited (P77).

Cause: each lifetime takes about 150 bytes until its key goes, so by then half of the reserve of 20 MB has gone, and the rest is
kept for deletes (journal/bugs/storage/full-disks-refuse-deletes.md). The control does not fill the disks."""

import os
import uuid

from full_disks_refuse_deletes import SmallDisks
from rig import CONTROL, brief, failed, judge, require, unshare


def check():
    unshare("--mount", "mount")
    with SmallDisks(shards=1, memory_mib=256) as cluster:
        client, batches = cluster.client(), [[f"item:{uuid.uuid4()}" for _ in range(500)] for _ in range(120)]
        for batch in batches:
            client.insist("MSET", *[word for key in batch for word in (key, os.urandom(20))])
        if not CONTROL:
            cluster.fill()
        replies = [reply for batch in batches for reply in client.pipeline([("EXPIRE", key, 600) for key in batch])]
        errors = [brief(reply) for reply in replies if failed(reply)]
        require(not errors, f"{len(errors)} of {len(replies)} EXPIREs got {set(errors)}, with {cluster.free_kib()} KiB free")


judge(check)
