"""One node of three is killed, and one bit is flipped in the header of its newest log file. It must start, find the
damage and rejoin. raft-engine took those bytes for an alignment, and asked for that much memory, so the node aborted
at every start (journal/bugs/storage/flipped-log-header.md)."""

import time

from rig import CONTROL, Cluster, eventually, judge, require

IN_ALIGNMENT = 62


def check():
    with Cluster() as cluster:
        cluster.write_sample()
        cluster.stop(2)
        newest = max(cluster.dir(2).glob("log/*.raftlog"))
        contents = bytearray(newest.read_bytes())
        contents[IN_ALIGNMENT] ^= 0 if CONTROL else 0x80
        newest.write_bytes(contents)
        cluster.start(2)
        time.sleep(3)
        status = cluster.processes[2].poll()
        require(status is None, f"the node ended with status {status}")
        eventually(60, lambda: cluster.unhealthy() or cluster.unserved(2), "after the damage")


judge(check)
