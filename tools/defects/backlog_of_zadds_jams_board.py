"""After an outage of another shard, a sorted set's size, ranks and ranges cannot be read until somebody writes it.

Five nodes of 256 MiB. Two pause, so one shard loses its majority just as a sale that it decides has added a member to a
board on a healthy shard. The board takes 34,000 members of 2,030 bytes, which stay in its tail. The writes stop, and the
nodes resume. In the healthy, idle cluster every ZCARD then gets OVERLOADED. The control leaves out the pause.
With BACKLOG=14000 reads are served, but each merges the whole tail again in about half a second, so 16 readers stall the
shard and cause elections. With MEMORY=1024 plain reads have the tail merged, but one in a pinned snapshot gets an ERR.
It is then done again with a waiting sale that only reads a member.

Promises: a request within the stated limits is served; a sorted set need not fit in memory; a node stays within --memory.

Cause: the tail has no bound, and the MergeTail job gives up while the sale holds the key (core/shard/src/txn/job/merge.rs).
Nothing begins another when that intent ends. A read does so only once it has 64 MiB of the tail in memory at once
(core/shard/src/txn/read.rs, `try_read`), which a small node does not reach, and a shorter tail is never merged by reads.
"""

import itertools
import os
import signal
import time

from rig import CONTROL, Cluster, at_once, brief, eventually, failed, judge, require
from tails import Outage, add_backlog

BACKLOG, MEMORY = int(os.environ.get("BACKLOG", 34_000)), int(os.environ.get("MEMORY", 256))


def check(only_reads):
    with Cluster(size=5, shards=10, memory_mib=MEMORY) as cluster:
        outage, names = Outage(cluster, lists=1), itertools.count()
        client, waiter, lost = outage.client, cluster.client(outage.via), outage.lost
        board, *others = (f"{outage.healthy}board{n}" for n in range(13))
        for key in board, *others:
            client.insist("ZADD", key, 0, "first")

        def sale(name):
            clause = ("ZSCORE", board, "first") if only_reads else ("ZADD", board, 1, name)
            return "TXN", lost + name, "SET", f"{lost}invoice:{name}", "x" * 1000, *clause

        def zadd(key):
            return "ZADD", key, *[w for _ in range(64) for w in (0, f"{next(names):08}"[::-1].ljust(2030, "x"))]

        waiter.insist(*sale("before"))
        if not CONTROL:
            outage.signal(signal.SIGSTOP)
        waiter.send([sale("waits")])
        time.sleep(5.5)

        def add(added):
            # The first blocks use up the allowance for merges. From then on the tail alone does.
            return client.block([*map(zadd, others), zadd(board)]) if added < 900 else client(*zadd(board))

        add_backlog(cluster, outage.via, board, add, BACKLOG)
        time.sleep(4)
        outage.signal(signal.SIGCONT)
        eventually(30, lambda: cluster.unhealthy(outage.via), "after the pause")
        time.sleep(4)
        waiter = cluster.client(outage.via)
        waiter.insist("SNAPSHOT", "BEGIN")
        pinned = [waiter("ZCARD", board) for _ in range(3)][-1]
        waiter.close()
        eventually(
            30, lambda: failed(it := client("ZCARD", board)) and f"ZCARD gets {brief(it)}", "in a healthy cluster"
        )
        require(not failed(pinned), f"ZCARD in a snapshot got {pinned}")

        def read(_):
            reader = cluster.client(outage.via)
            return sum(failed(reader("ZRANK", board, "first")) for _ in range(5))

        refused = sum(at_once(read, range(16)))
        require(not refused, f"{refused} of 80 ZRANKs were refused")
        eventually(10, lambda: failed(client("ZADD", board, 1, "last")) and "ZADD is refused", "after the outage")


judge(lambda: check(only_reads=False) or check(only_reads=True))
