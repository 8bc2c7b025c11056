"""No node fails, but every disk is as slow as a saturated one: each sync takes 300 ms. Ninety-six clients keep
pipelining three SETs of 1 MiB to one shard. Load is answered OVERLOADED, and with no fault nothing gets UNKNOWN (P36 and P37
of tools/PROMISES.md). Yet some writes do, and having no ID, their clients cannot learn whether they happened.

The leader logged all that came, and a Decide could leave with less time than its commit took.
The control has the same disks, and three clients."""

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

    def options(self, node):
        return {"env": {**os.environ, "LD_PRELOAD": self.library, "SYNC_FLAG": self.flag}}


def check():
    with SlowDisks(memory_mib=256) as cluster:
        cluster.settle()
        cluster.flag.touch()
        errors, elections, end = collections.Counter(), cluster.elections(), time.monotonic() + SECONDS

        def load(number):
            client = cluster.client(number % 3, timeout=60)
            while time.monotonic() < end and not errors:
                replies = client.pipeline([("SET", f"{cluster.tags[0]}{number}", os.urandom(8) * (1 << 17)) for _ in range(3)])
                errors.update(reply.code for reply in replies if failed(reply) and reply.code != "OVERLOADED")

        at_once(load, range(CLIENTS))
        elections = cluster.elections() - elections
        require(not errors, f"with no fault and {elections} elections, writes got {dict(errors)}")


judge(check)
