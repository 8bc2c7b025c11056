"""A lone node overwrites large values. While the engine's options are being changed, its volume fills between two records
that RocksDB appends to its manifest together. No sync fails. The node is then killed, and must keep all that it
acknowledged. The first record was in the manifest, and RocksDB was allowed to delete the files that it listed
(journal/bugs/storage/torn-manifest-batch.md)."""

import os
import random
import shutil
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Cluster, Skipped, eventually, judge, require

ROUNDS = 3


class TornManifest(Cluster):
    def form(self):
        self.flag, self.library = self.root / "failing", self.root / "manifest.so"
        source = Path(__file__).with_name("torn_manifest.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.library, source], check=True)
        super().form()

    def flags(self, node):
        # Records queue up only if two compactions can run beside a flush.
        return {**super().flags(node), "--threads": 4}

    def options(self, node):
        return {"env": {**os.environ, "LD_PRELOAD": self.library, "SYNC_FLAG": self.flag}}

    def is_full(self):
        return self.flag.exists() and self.flag.stat().st_size > 0


def check():
    if not shutil.which("cc"):
        raise Skipped("needs cc")
    with TornManifest(size=1, shards=3, memory_mib=256) as cluster:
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
