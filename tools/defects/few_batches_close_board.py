"""A few ordinary batches close a board to every writer for the rest of another shard's outage, although the waiting sale only READ it.

This is one_batch_closes_board.py with its block of 70 KB sent five times, and with the waiting sale's ZADD replaced by a ZSCORE
(WRITES=1 keeps the ZADD). The board's tail then has 256 small notes, which any ZADD would have merged. Yet every ZADD
gets UNAVAILABLE until the other shard is back. In the control the blocks name this board first.

Promises: P6-P9, every shard with a majority keeps serving each key; N77, transactions on different members do not wait for each other.

Cause: `give_merge_up` (core/shard/src/txn/job/merge.rs) calls a tail long at 256 notes, however small, and `owes_merge` is set when
the request's OTHER keys have used up the 4 MiB. Once the key is closed, the write that would merge the tail is refused too.
"""

import os
import random
import signal
import sys
import time

from rig import CONTROL, Cluster, SetUpFailed, brief, failed, judge, require
from tails import Outage

BOARDS, MEMBERS, BATCHES = 40, 10_000, int(os.environ.get("BATCHES", 5))
WRITES, COLD = os.environ.get("WRITES") == "1", os.environ.get("COLD") == "1"


def check():
    with Cluster(size=5, shards=10, memory_mib=512) as cluster:
        outage, draw = Outage(cluster, lists=1), random.Random(1)
        boards = [f"{outage.healthy}board{n}" for n in range(BOARDS)]
        board = boards[0 if CONTROL else -1]

        def zadd(key, players):
            return "ZADD", key, *[word for n in players for word in (draw.randrange(10**6), f"player:{n:06}")]

        def sale(name):
            clause = ("ZADD", board, 1, name) if WRITES else ("ZSCORE", board, name)
            return "TXN", lost + name, "SET", f"{lost}invoice:{name}", "x" * 1000, *clause

        for key in boards:
            outage.client.insist(*zadd(key, range(MEMBERS)))
        if COLD:
            cluster.restart()
            time.sleep(3)
        cluster.settle()
        leader, lost = cluster.locate(board, outage.via)[1], outage.lost
        client, waiter = cluster.client(leader), cluster.client(leader)
        waiter.insist(*sale("before"))
        outage.signal(signal.SIGSTOP)
        waiter.send([sale("waits")])
        time.sleep(6)
        if not failed(client("ZADD", board, 2, "waits")) or not COLD and failed(client(*zadd(board, [1]))):
            raise SetUpFailed("the sale does not hold just its member")
        blocks = [client.block([zadd(key, draw.sample(range(MEMBERS), 64)) for key in boards]) for _ in range(BATCHES)]
        print("blocks:", [brief(it) if failed(it) else "ok" for it in blocks], file=sys.stderr)
        replies = []
        for n in range(10):
            time.sleep(0.5)
            replies.append(client(*zadd(board, [n])))
        if cluster.locate(board, leader)[1] != leader:
            raise SetUpFailed("the board's shard changed its leader")
        outage.signal(signal.SIGCONT)
        errors = [brief(it) for it in replies if failed(it)]
        require(not errors, f"{len(errors)} of 10 ZADDs of other members got {set(errors)} in the 5 s after the blocks")


judge(check)
