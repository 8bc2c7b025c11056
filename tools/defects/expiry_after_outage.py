"""Baskets are hashes that live for three seconds. Two nodes of three are then killed, or all three are paused,
for eight seconds. No clock is wrong. As soon as the nodes are back, clients put a sword into each basket, and
read a coupon that had as long to live. A write that is acknowledged has made a new basket, so the sword must
stay (promise 1), and no coupon may be read.
Cause: nothing grows old while a node can read no other clock (core/model/src/types/wall_time.rs), and leaders
served again before the next reading. The write went into the old hash, and was deleted with it a moment later.
The control stops no node."""

import signal
import time

from rig import CONTROL, Cluster, at_once, judge, require, transient

LIFETIME, OUTAGE = 3, 8


def kill_two(cluster):
    cluster.stop(1, 2)
    time.sleep(OUTAGE)
    cluster.start(1, 2)


def pause_all(cluster):
    for how, seconds in (signal.SIGSTOP, OUTAGE), (signal.SIGCONT, 0):
        for process in cluster.processes.values():
            process.send_signal(how)
        time.sleep(seconds)


def first_answer(client, command):
    deadline = time.monotonic() + 20
    while transient(reply := client(*command)) and time.monotonic() < deadline:
        time.sleep(0.005)
    require(not transient(reply), f"{command[0]} got {reply} long after the nodes were back")
    return reply


def check():
    with Cluster(memory_mib=512) as cluster:
        for outage in kill_two, pause_all:
            cluster.settle()
            client, name = cluster.client(), outage.__name__
            baskets, coupons = ([tag + name + kind for tag in cluster.tags] for kind in ("basket", "coupon"))
            for basket, coupon in zip(baskets, coupons):
                client.insist("HSET", basket, "apple", 1)
                client.insist("EXPIRE", basket, LIFETIME)
                client.insist("SET", coupon, 1, "EX", LIFETIME)
            time.sleep(OUTAGE) if CONTROL else outage(cluster)
            commands = [("GET", coupon) for coupon in coupons] + [("HSET", it, "sword", "+3") for it in baskets]
            seen = at_once(lambda command: first_answer(cluster.client(), command), commands).count(b"1")
            time.sleep(2)
            lost = sum(client.insist("HGET", basket, "sword") != b"+3" for basket in baskets)
            require(not lost, f"after {name}, {lost} of {len(baskets)} acknowledged writes were lost")
            require(not seen, f"after {name}, {seen} of {len(coupons)} keys were read long after their time")


judge(check)
