"""A lone node overwrites large values. While the engine's options are being changed, its volume fills between two records
that RocksDB appends to its manifest together. No sync fails. The node is then killed, and must keep all that it
acknowledged. The first record was in the manifest, and RocksDB was allowed to delete the files that it listed
(journal/bugs/storage/torn-manifest-batch.md)."""

import os
import random
import time

from failing_syncs import FailingSyncs
from rig import CONTROL, Skipped, eventually, judge, require

ROUNDS = 3


class TornManifest(FailingSyncs):
    def flags(self, node):
        # Records queue up only if two compactions can run beside a flush.
        return {**super().flags(node), "--threads": 4}

    def is_full(self):
        return self.flag.exists() and self.flag.stat().st_size > 0


def check():
    with TornManifest("torn_manifest.c") as cluster:
        cluster.write_sample()
        client, draws = cluster.client(timeout=2), random.Random(1)

        def overwrite(seconds):
            end = time.monotonic() + seconds
            while time.monotonic() < end and cluster.processes[0].poll() is None and not cluster.is_full():
                client("SET", f"large{draws.randrange(400)}", os.urandom(draws.choice([3000, 200_000])))

        def complaint():
            require("damaged" not in cluster.log(0), "after a write that found no space, the node's disk is damaged")
            return cluster.unserved()

        for _ in range(ROUNDS):
            overwrite(4)
            cluster.shut_down()
            if not CONTROL:
                cluster.flag.touch()
            cluster.start(0)
            overwrite(20)
            time.sleep(3)
            cluster.stop(0)
            has_filled = cluster.is_full()
            cluster.flag.unlink(missing_ok=True)
            cluster.start(0)
            eventually(20, complaint, "restarted")
            if has_filled or CONTROL:
                return
        raise Skipped("torn_manifest.c saw no records that were written together, so nothing failed")


judge(check)
