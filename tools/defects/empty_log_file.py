"""A lone node is stopped with a new log file that is still empty, as a crash at that moment leaves it. It starts, writes
on into later files, and is restarted. It must serve all that it acknowledged. raft-engine began that file again in
an older format, which the check of the log could not read, so a healthy disk was called damaged
(journal/bugs/storage/empty-log-file.md)."""

import os

from rig import CONTROL, Cluster, eventually, judge, require


def check():
    with Cluster(size=1, shards=2, memory_mib=256) as cluster:

        def newest():
            return max(int(file.stem) for file in cluster.dir(0).glob("log/*.raftlog"))

        cluster.write_sample()
        cluster.shut_down()
        begun = newest() + 1
        if not CONTROL:
            (cluster.dir(0) / "log" / f"{begun:016}.raftlog").touch()
        cluster.start(0)
        client = cluster.client()
        while newest() <= begun:
            client.insist("SET", "filler", os.urandom(100_000))
        client.insist("SET", "filler", "last")
        cluster.restart()

        def complaint():
            require("damaged" not in cluster.log(0), "the node calls its healthy disk damaged")
            return cluster.unserved()

        eventually(20, complaint, "restarted")


judge(check)
