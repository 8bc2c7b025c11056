"""A lone node is killed just after it has acknowledged a write in a new log file. At its next start, asking
for that file's status fails with EIO. The node may stop, but must not serve without the write, and must have it after
a plain restart. raft-engine took the file for something other than a file, and left it out
(journal/bugs/storage/overlooked-log-file.md)."""

import os
import shutil
import subprocess
from pathlib import Path

from rig import CONTROL, Cluster, Skipped, eventually, failed, judge, require


class FailingStat(Cluster):
    fault = {}

    def options(self, node):
        return {"env": {**os.environ, **self.fault}}


def check():
    if not shutil.which("cc"):
        raise Skipped("needs cc")
    with FailingStat(size=1, shards=1, memory_mib=256) as cluster:
        library, flag, client = cluster.root / "stat.so", cluster.root / "failed", cluster.client()
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("failing_stat.c")], check=True)

        def newest():
            return max(cluster.dir(0).glob("log/*.raftlog"))

        first, count = newest(), 0
        while newest() == first:
            count += 1
            client.insist("MSET", "filler", os.urandom(100_000), "count", count)
        count += 1
        client.insist("SET", "count", count)
        cluster.stop(0)

        def complaint():
            require("damaged" not in cluster.log(0), "the node calls its healthy disk damaged")
            reply = cluster.client()("GET", "count")
            require(failed(reply) or int(reply) == count, f"write {count} was acknowledged, and the node has {reply}")
            return failed(reply) and reply.code

        cluster.fault = {} if CONTROL else {"LD_PRELOAD": library, "STAT_PATH": newest(), "STAT_FLAG": flag}
        cluster.start(0)
        eventually(20, lambda: cluster.processes[0].poll() is None and complaint(), "during the fault")
        if not CONTROL and not flag.exists():
            raise Skipped("failing_stat.c saw no call, so nothing failed")
        cluster.fault = {}
        cluster.restart()
        eventually(20, complaint, "restarted")


judge(check)
