"""One node's wall clock is wrong by a year, first fast and then slow, while keys have an hour to live. None may
go early, whether that node leads the key's shard or takes the command, and a key that has two seconds to live
must still go (docs/guarantees.md, promise 1). While another node is down, and after the wrong node has restarted,
nothing says which of the two clocks is right. No key may go early then either and trades must be served, but a
lifetime may be refused, and so may a read of a key that the two differ about. No key may be read after its time.

A leader judges expiry by its own wall clock (core/shard/src/mvcc/header.rs:118), and the node that takes SET EX
makes the time absolute by its own (core/redis/src/commands/expiry.rs:83). The control leaves the clock alone."""

import itertools
import time

from rig import CONTROL, failed, judge, require
from wrong_clock import YEAR, ClockCluster

HOUR = 3600


def try_clock(cluster, error, name):
    wrong, right = cluster.client(0), cluster.client(1)
    before, during, brief = ([tag + name + end for tag in cluster.tags] for end in "abc")
    for key in before:
        right.insist("SET", key, 1, "EX", HOUR)
    cluster.set_clock(0 if CONTROL else error)
    soon = [key + "-at" for key in during]
    for long, short, absolute in zip(during, brief, soon):
        wrong.insist("SET", long, 1, "EX", HOUR)
        wrong.insist("SET", absolute, 1, "EXAT", int(time.time()) + HOUR)
        wrong.insist("SET", short, 1, "EX", 2)
    time.sleep(3)
    lives = [wrong.insist("TTL", key) for key in before + during + soon]
    left = sum(right.insist("EXISTS", key) for key in brief)
    cluster.set_clock(0)
    gone = sum(life < 0 for life in lives)
    require(gone == 0, f"with a clock {name}, {gone} of {len(lives)} keys that had an hour to live are gone")
    require(left == 0, f"with a clock {name}, {left} of {len(brief)} keys have outlived their two seconds")
    require(all(HOUR - 120 < life <= HOUR for life in lives), f"with a clock {name}, TTL says {lives}")


def count_reads(client, keys, answer, may_be_refused):
    replies = [(client if may_be_refused else client.insist)("EXISTS", key) for key in keys]
    require(all(it.code == "UNAVAILABLE" for it in replies if failed(it)), f"EXISTS got {replies!s:.80}")
    return replies.count(answer)


def try_two_clocks(cluster, error, name):
    right = cluster.client(1)
    living, brief = ([tag + name + end for tag in cluster.tags] for end in "ac")
    for long, short in zip(living, brief):
        right.insist("SET", long, 1, "EX", HOUR)
        right.insist("SET", short, 1, "EX", 2)
    cluster.set_clock(0 if CONTROL else error)
    if "restart" in name:
        cluster.stop(0)
        cluster.start(0)
        cluster.set_clock(0 if CONTROL else error)
    for node, tag in itertools.product((0, 1), cluster.tags):
        client, key = cluster.client(node), f"{tag}{name}{node}"
        client.insist("TXN", key, "ADD", tag + "wallet", 1, "ADD", "fees", 1)
        for lifetime in (("EX", HOUR), ("EXAT", int(time.time()) + HOUR)):
            reply = client("SET", key + lifetime[0], 1, *lifetime)
            if failed(reply):
                require(reply.code == "UNAVAILABLE", f"with a clock {name}, SET got {reply}")
                require(not right.insist("EXISTS", key + lifetime[0]), f"with a clock {name}, a refused SET took effect")
            else:
                living.append(key + lifetime[0])
    time.sleep(3)
    # Both clocks say that a key with an hour is alive if one is slow, and that a brief one is not if one is fast.
    gone = count_reads(right, living, 0, may_be_refused=error > 0)
    require(gone == 0, f"with a clock {name}, {gone} of {len(living)} keys that had an hour to live are gone")
    for life in (cluster.client(node)("TTL", key) for node in (0, 1) for key in living):
        is_sound = life.code == "UNAVAILABLE" if failed(life) else HOUR - 120 < life <= HOUR
        require(is_sound, f"with a clock {name}, TTL says {life}")
    left = count_reads(right, brief, 1, may_be_refused=error < 0)
    require(left == 0, f"with a clock {name}, {left} of {len(brief)} keys have outlived their two seconds")
    cluster.set_clock(0)
    time.sleep(1)
    lives = [cluster.client(0).insist("TTL", key) for key in living]
    left = sum(right.insist("EXISTS", key) for key in brief)
    require(left == 0, f"after a clock {name}, {left} of {len(brief)} keys have outlived their two seconds")
    require(all(HOUR - 120 < life <= HOUR for life in lives), f"after a clock {name}, TTL says {lives}")


def check():
    with ClockCluster(memory_mib=512) as cluster:
        cluster.tag_led_by_node_0()
        try_clock(cluster, YEAR, "fast")
        try_clock(cluster, -YEAR, "slow")
        cluster.stop(2)
        time.sleep(3)
        try_two_clocks(cluster, YEAR, "fast and a node down")
        try_two_clocks(cluster, -YEAR, "slow and a node down")
        try_two_clocks(cluster, -YEAR, "slow at a restart")


judge(check)
