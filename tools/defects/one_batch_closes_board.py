"""One ordinary batch closes a board, which has no long tail, to every writer for the rest of another shard's outage.

Five nodes. Two pause, so one shard loses its majority just as a sale that it decides has added a member to a board on a healthy shard.
Other members of the board can still be written. One block of about 70 KB then sets 64 scores on each of 40 boards of 10,000 short
names, this one last. From then on every ZADD of the board gets UNAVAILABLE. Its tail has 64 small notes, which the next ZADD would
have merged. In the control the block names this board first.

Promises: P6-P9, every shard with a majority keeps serving each key; N77, transactions on different members do not wait for each other.

Cause: a request's own changes to trees use up its MAX_MERGE_BYTES, so its last boards get notes and `owes_merge`, however short their
tails are. That merge meets the intent, and `close_to_sharers` (core/shard/src/txn/job/outcome.rs) does not ask how long the tail is.
"""

import random
import signal
import time

from rig import CONTROL, Cluster, SetUpFailed, brief, failed, judge, require
from tails import Outage

BOARDS, MEMBERS = 40, 10_000


def check():
    with Cluster(size=5, shards=10, memory_mib=512) as cluster:
        outage, draw = Outage(cluster, lists=1), random.Random(1)
        client, waiter, lost = outage.client, cluster.client(outage.via), outage.lost
        boards = [f"{outage.healthy}board{n}" for n in range(BOARDS)]
        board = boards[0 if CONTROL else -1]

        def zadd(key, players):
            return "ZADD", key, *[word for n in players for word in (draw.randrange(10**6), f"player:{n:06}")]

        def sale(name):
            return "TXN", lost + name, "SET", f"{lost}invoice:{name}", "x" * 1000, "ZADD", board, 1, name

        for key in boards:
            client.insist(*zadd(key, range(MEMBERS)))
        cluster.settle()
        waiter.insist(*sale("before"))
        leader = cluster.locate(board, outage.via)[1]
        outage.signal(signal.SIGSTOP)
        waiter.send([sale("waits")])
        time.sleep(6)
        if not failed(client("ZADD", board, 2, "waits")) or failed(client(*zadd(board, [1]))):
            raise SetUpFailed("the sale does not hold just its member")
        if failed(reply := client.block([zadd(key, draw.sample(range(MEMBERS), 64)) for key in boards])):
            raise SetUpFailed(f"the block got {brief(reply)}")
        replies = []
        for n in range(10):
            time.sleep(0.5)
            replies.append(client(*zadd(board, [n])))
        if cluster.locate(board, outage.via)[1] != leader:
            raise SetUpFailed("the board's shard changed its leader")
        outage.signal(signal.SIGCONT)
        errors = [brief(it) for it in replies if failed(it)]
        require(not errors, f"{len(errors)} of 10 ZADDs of other members got {set(errors)} in the 5 s after the block")


judge(check)
