"""A sync of the log's directory fails with EIO as a lone node begins a new log file. The node must exit with advice, as it
does after any other failed sync, and must have all that it acknowledged after a plain restart. raft-engine panics there,
so the node aborted and blamed a bug (journal/bugs/storage/failed-directory-sync.md)."""

import os

from failing_syncs import FailingSyncs
from rig import CONTROL, Skipped, eventually, failed, judge, require


def check():
    with FailingSyncs("failing_directory.c", shards=2) as cluster:
        cluster.write_sample()
        client, node, acknowledged = cluster.client(), cluster.processes[0], 0
        if not CONTROL:
            cluster.flag.touch()
        for count in range(1, 200):
            if not failed(client("MSET", "filler", os.urandom(100_000), "count", count)):
                acknowledged = count
        if not CONTROL:
            if not cluster.flag.stat().st_size:
                raise Skipped("failing_directory.c saw no sync, so nothing failed")
            eventually(20, lambda: node.poll() is None and "the node runs on", "after the fault")
            require(node.returncode == 1, f"the node ended with status {node.returncode}")
            require("start the node again once the fault has passed" in cluster.log(0), "the node gave no advice")
            cluster.flag.unlink()
        cluster.restart()
        eventually(20, cluster.unserved, "restarted")
        kept = int(cluster.client().insist("GET", "count") or 0)
        require(kept >= acknowledged, f"write {acknowledged} was acknowledged, and the node has {kept}")


judge(check)
