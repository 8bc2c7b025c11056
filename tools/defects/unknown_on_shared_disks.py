"""As unknown_in_bulk_load, but the writes go to six shards that share the same disks, through two workers on
each node. With no fault nothing gets UNKNOWN (P36 and P37 of tools/PROMISES.md).

Each leader bounds only its own log, and takes one write however slow that is. Six writes of 1 MiB were more
than such a disk logged in 2.6 seconds. The control has three clients, and disks that are not slowed."""

import collections
import os
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Cluster, at_once, failed, judge, require

CLIENTS, SECONDS = 3 if CONTROL else 96, 30


class SlowDisks(Cluster):
    def form(self):
        self.library, self.flag = self.root / "slow_sync.so", self.root / "slow"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.library, Path(__file__).with_name("slow_sync.c")], check=True)
        super().form()

    def flags(self, node):
        return {**super().flags(node), "--threads": 2}

    def options(self, node):
        return {"env": {**os.environ, "LD_PRELOAD": self.library, "SYNC_FLAG": self.flag}}


def check():
    with SlowDisks(memory_mib=256) as cluster:
        cluster.settle()
        if not CONTROL:
            cluster.flag.touch()
        errors, elections, end = collections.Counter(), cluster.elections(), time.monotonic() + SECONDS

        def load(number):
            client, tag = cluster.client(number % 3, timeout=60), cluster.tags[number // 3 % 6]
            while time.monotonic() < end and not errors:
                replies = client.pipeline([("SET", f"{tag}{number}", os.urandom(8) * (1 << 17)) for _ in range(3)])
                errors.update(reply.code for reply in replies if failed(reply) and reply.code != "OVERLOADED")

        at_once(load, range(CLIENTS))
        elections = cluster.elections() - elections
        require(not errors, f"with no fault and {elections} elections, writes got {dict(errors)}")


judge(check)
