"""Blocks with `TIME` that add different members to a sorted set are told times that run backwards along their commits.

With no fault, 48 clients send `MULTI, TXID, TIME, ZADD, ZADD, SET <own key> <3 kB>, EXEC`. Each adds a member
of its own to two of four boards. The feed gives
the order of the commits. commands.md says of `TIME`: "in a block that writes it is read after every earlier commit on
the block's keys" (N60, N89). So along one board's commits the times must never fall. They do in about 1 block of 25, by up to 15 ms,
and with `HSET` of different fields too.
46479ff47 passes. The control gives new scores to one and the same member.

Cause: `leave_time_to_leader` (core/redis/src/commands/scripts.rs), which is new, makes the block's `TIME` a script at its
anchor, trusting that "all of its keys are held". But a member's lock shares the key with blocks that have other anchors,
and nothing orders one anchor's reading of the time with another's commit. The session used to check the whole key.
"""

import json
import random
import time
from itertools import pairwise

from rig import CONTROL, Cluster, at_once, failed, judge, require


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.command("history", "enable", "--retain", "1d")
        cluster.settle()
        reader, told = cluster.client(), {}
        boards = [tag + "board" for tag in cluster.tags[:4]]
        for board in boards:
            reader.insist("ZADD", board, 1, "first")
        cursor, end = reader.insist("CHANGES", "NOW")[0], time.monotonic() + 4

        def play(number):
            client, turn = cluster.client(number % 3), 0
            while time.monotonic() < end:
                name, turn = f"game-{number}-{turn}", turn + 1
                chosen = random.sample(boards, 2)
                scores = [("ZADD", board, 100 * turn + number, "ann" if CONTROL else name) for board in chosen]
                reply = client.block([("TXID", name), ("TIME",), *scores, ("SET", f"replay:{name}", "x" * 3000)])
                if not failed(reply):
                    told[name] = (int(reply[1][0]) * 10**6 + int(reply[1][1]), chosen)

        at_once(play, range(48))
        times, end = [], time.monotonic() + 30
        while len(times) < len(told):
            require(time.monotonic() < end, "the feed lacks commits")
            cursor, lines, _ = reader.insist("CHANGES", "AFTER", cursor)
            times += [told[line["id"]] for line in map(json.loads, lines) if line.get("id") in told]
        series = [[at for at, chosen in times if board in chosen] for board in boards]
        falls = [earlier - later for it in series for earlier, later in pairwise(it) if later < earlier]
        require(not falls, f"{len(falls)} of {len(times)} blocks were told an earlier time than the commit before on the same key, by up to {max(falls, default=0)} us")


judge(check)
