"""A lone node is started again and again, and each time a later opening of the engine's file CURRENT fails with EIO.
The node may stop, but must not call its disk damaged. RocksDB reports one such failure as an invalid argument
(journal/bugs/storage/failed-probe.md)."""

import itertools
import os
import shutil
import subprocess
from pathlib import Path

from rig import CONTROL, Cluster, Skipped, eventually, judge, require


class FailingOpen(Cluster):
    fault = {}

    def options(self, node):
        return {"env": {**os.environ, **self.fault}}


def check():
    if not shutil.which("cc"):
        raise Skipped("needs cc")
    with FailingOpen(size=1, shards=1, memory_mib=256) as cluster:
        library, flag = cluster.root / "open.so", cluster.root / "failed"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("failing_open.c")], check=True)
        cluster.write_sample()

        def complaint():
            is_running = cluster.processes[0].poll() is None
            require("damaged" not in cluster.log(0), "the node calls its healthy disk damaged")
            return is_running and cluster.unserved()

        for good in itertools.count():
            cluster.fault = {} if CONTROL else {"LD_PRELOAD": library, "GOOD_OPENS": str(good), "OPEN_FLAG": flag}
            cluster.restart()
            eventually(20, complaint, f"after {good} good opens")
            if not flag.exists():
                break
            flag.unlink()
        if not CONTROL and not good:
            raise Skipped("failing_open.c saw no call, so nothing failed")
        eventually(20, cluster.unserved, "without the fault")


judge(check)
