"""A lone node writes until its log has purged files and left a gap in their numbers, and is killed. Once it has started
again and written as much again, none of the files before that gap may be left. raft-engine keeps the oldest of the
purged files for reuse and deletes others, and at a start it forgets those before a gap, so they took room for ever
(journal/bugs/storage/leaked-log-files.md)."""

import os

from rig import CONTROL, Cluster, eventually, judge, require


def check():
    with Cluster(size=1, shards=2, memory_mib=256) as cluster:

        def numbers():
            return sorted(int(file.stem) for file in cluster.dir(0).glob("log/*.raftlog"))

        def write_until(is_done):
            client = cluster.client()
            while not is_done():
                client.insist("SET", "filler", os.urandom(200_000))

        cluster.write_sample()
        write_until(lambda: numbers()[-1] >= 4)
        cluster.shut_down()
        # A file that a crash left empty is never reused, so its purge is sure to leave a gap.
        begun = numbers()[-1] + 1
        (cluster.dir(0) / "log" / f"{begun:016}.raftlog").touch()
        cluster.start(0)
        write_until(lambda: begun not in numbers())
        cluster.shut_down() if CONTROL else cluster.stop(0)
        cluster.start(0)
        eventually(20, cluster.unserved, "restarted")
        end = numbers()[-1] + 100
        write_until(lambda: numbers()[-1] >= end)
        left = [number for number in numbers() if number < begun]
        require(not left, f"log files {left} are still there, although the log has reached file {end}")


judge(check)
