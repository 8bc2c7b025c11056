"""A backlog of ZADDs behind a lost anchor, and then one ZREM, kill every leader of a shard, again at each start.

Five nodes. Two pause, so one shard loses its majority just as a sale that it decides has added a member to a board on
a healthy shard. The board then takes 31,000 members of 2,030 bytes, which are all acknowledged. They stay in its tail,
which has no bound: each ZADD finds the merge over its 4 MiB and leaves notes, and the leader's own merge cannot lock the
key. Sales on healthy shards then each remove one member, while another of their participants stalls for a moment and
more ZADDs commit. One votes while the tail is under 64 MiB, and commits when it is over. The board's leader aborts with
"an intent's writes stay possible: TooLarge", and so does each successor. The control stops 11,000 members short.
It is then done again with a waiting sale that only reads a member.

Promises: "once a shard has voted, its commit refuses nothing"; an acknowledged commit survives; pausing nodes costs only time.

Cause: `may_leave_notes` (core/shard/src/eval/ordered.rs) reads the whole tail of a sorted set, to count its members, under
a fresh `RowWork::default()`. That is not a replay's, so it fails at MAX_MERGED_BYTES, and `Plan::replay` panics. A sorted
set's tail can get there since it has no `is_tail_full`, and since a commit in its turn may now leave notes.
"""

import itertools
import signal
import sys
import time

from rig import CONTROL, SHOW_LOGS, Cluster, Skipped, brief, eventually, failed, judge, require
from tails import add_backlog

BACKLOG = 20_000 if CONTROL else 31_000


def choose(where):
    """Shards: one that loses its majority, the board's, an anchor, and a participant whose leader can pause."""
    for lost, home, anchor, slow in itertools.permutations(where, 4):
        live, stutters = set(where[home][2]), where[slow][1]
        if (
            len(set(where[lost][2]) - live) == 2
            and stutters in live - {where[home][1], where[anchor][1]}
            and live - {stutters} <= set(where[anchor][2])
            and where[anchor][1] in live
            and len(live & set(where[slow][2])) >= 2
        ):
            return lost, home, anchor, slow
    raise Skipped("the shards are not placed as this script needs")


def check(only_reads):
    with Cluster(size=5, shards=15, memory_mib=1024) as cluster:
        cluster.settle()
        where = {tag: cluster.locate(tag) for tag in cluster.tags}
        lost, home, anchor, slow = choose(where)
        paused, leader = set(where[lost][2]) - set(where[home][2]), where[home][1]
        client, seller, waiter = (cluster.client(leader) for _ in range(3))
        board, others, names = home + "board", [f"{home}other{n}" for n in range(12)], itertools.count()
        for key in board, *others:
            client.insist("ZADD", key, *[word for n in range(100) for word in (0, f"s{n}")])

        def sale(tag, name, *clauses):
            """Its invoice makes that shard its anchor."""
            return "TXN", tag + name, "SET", f"{tag}invoice:{name}", "x" * 1000, *clauses

        def zadd(key):
            return "ZADD", key, *[w for _ in range(64) for w in (0, f"{next(names):08}"[::-1].ljust(2030, "x"))]

        def send(how, *nodes):
            for node in nodes:
                cluster.processes[node].send_signal(how)

        def dead():
            return [node for node, process in cluster.processes.items() if process.poll() is not None]

        waiter.insist(*sale(lost, "before", "ZADD", board, 1, "before"))
        send(signal.SIGSTOP, *paused)
        waiter.send([sale(lost, "waits", *(("ZSCORE", board, "s99") if only_reads else ("ZADD", board, 1, "waits")))])
        time.sleep(5.5)

        def add(added):
            # The first blocks use up the allowance for merges. From then on the tail alone does.
            return client.block([*map(zadd, others), zadd(board)]) if added < 900 else client(*zadd(board))

        add_backlog(cluster, leader, board, add, BACKLOG)
        replies = []
        for n in range(10):
            # This one may be refused while it brings the tail into memory.
            for again in range(5):
                if not failed(seller(*sale(anchor, f"warm{n}.{again}", "ZREM", board, "nobody"))):
                    break
            more = [zadd(board) for _ in range(5)]
            time.sleep(1)
            send(signal.SIGSTOP, where[slow][1])
            seller.send([sale(anchor, f"sale{n}", "ZREM", board, f"s{n}", "ADD", slow + "fees", 1)])
            time.sleep(0.05)
            additions = client.pipeline(more)
            send(signal.SIGCONT, where[slow][1])
            replies.append(brief(seller.receive()))
            if SHOW_LOGS:
                print(n, list(map(brief, additions)), replies[-1], file=sys.stderr)
            time.sleep(1)
            if dead():
                break
        send(signal.SIGCONT, *paused)
        time.sleep(8)
        if first := dead():
            why = [line.split("bug: ")[-1][:110] for line in cluster.log(first[0]).splitlines() if "ERROR" in line]
            cluster.start(*first)
            time.sleep(15)
            require(False, f"a sale got {replies[-1]}, nodes {first} died, and after a restart {dead()} did: {why[:1]}")
        require(not any("toolarge" in reply for reply in replies), f"a ZREM of one member got {replies[-1]}")
        eventually(30, lambda: failed(reply := client("ZCARD", board)) and f"ZCARD gets {brief(reply)}", "afterwards")
        eventually(10, cluster.stuck_shards, "afterwards")


judge(lambda: check(only_reads=False) or check(only_reads=True))
