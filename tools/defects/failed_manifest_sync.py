"""A lone node overwrites large values. Four times, a sync of the engine's manifest hangs and fails just after a start, and
the node is started again. It must keep all that it acknowledged. A change of options made RocksDB forget that
the manifest might list the newest files, and it deleted them (journal/bugs/storage/failed-manifest-sync.md)."""

import os
import random
import shutil
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Cluster, Skipped, eventually, judge, require

ROUNDS = 4


class FailingManifest(Cluster):
    def form(self):
        self.flag, self.library = self.root / "failing", self.root / "manifest.so"
        source = Path(__file__).with_name("failing_manifest.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.library, source], check=True)
        super().form()

    def options(self, node):
        return {"env": {**os.environ, "LD_PRELOAD": self.library, "SYNC_FLAG": self.flag}}


def check():
    if not shutil.which("cc"):
        raise Skipped("needs cc")
    with FailingManifest(size=1, shards=3, memory_mib=256) as cluster:
        cluster.write_sample()
        client, draws, failures = cluster.client(), random.Random(1), 0

        def overwrite(seconds):
            end = time.monotonic() + seconds
            while time.monotonic() < end and cluster.processes[0].poll() is None:
                client("SET", f"large{draws.randrange(400)}", os.urandom(draws.choice([3000, 200_000])))

        def complaint():
            require("damaged" not in cluster.log(0), f"after {failures} failed syncs, the node's disk is damaged")
            return cluster.unserved()

        for _ in range(ROUNDS):
            overwrite(4)
            cluster.shut_down()
            if not CONTROL:
                cluster.flag.touch()
            cluster.start(0)
            overwrite(6)
            failures += cluster.flag.exists() and cluster.flag.stat().st_size
            cluster.flag.unlink(missing_ok=True)
            cluster.restart()
            eventually(20, complaint, "restarted")
        if not CONTROL and not failures:
            raise Skipped("failing_manifest.c saw no sync, so nothing failed")


judge(check)
