"""A game server with a stock client runs one TXN, and keeps the rule of docs/clients.md: it sends the same ID again after a connection
error, UNAVAILABLE, OVERLOADED or UNKNOWN, for up to 12 seconds, and takes any other reply for final. The script walks a queue of orders, and
pays for the last. The node is frozen with the first copy in its socket. On the next node the queue is just then too long, and the reply was
"ERR script waited for too many replies, and had no effect". The queue shrinks, the node wakes, and the first copy pays. The caller must
know that nothing is settled. The control freezes no node.

A program that follows the last release's documents must keep working, and P4.

The cause: SCRIPT_WAITS_TOO_OFTEN (core/redis/src/error.rs) turned an OVERLOADED into an ERR that leaves its ID unused."""

import itertools
import signal
import time

from rig import CONTROL, Cluster, failed, judge, require, transient

SCRIPT = """local order = redis.call('GET', 'head')
while true do local after = redis.call('GET', order) if not after then break end order = after end
return redis.call('INCRBY', 'paid', 30)"""


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        other, node = cluster.client(1), cluster.processes[0]
        other.insist("MSET", "head", "order:1990", *[word for n in range(2000) for word in (f"order:{n}", f"order:{n + 1}")])
        first = cluster.client(0, timeout=5)
        first.insist("TXN", "first", "EVAL", SCRIPT, 0, 0)
        other.insist("MSET", "head", "order:0", "paid", 0)
        if not CONTROL:
            node.send_signal(signal.SIGSTOP)
        deadline = time.monotonic() + 12
        for client in itertools.chain([first], itertools.repeat(other)):
            told = client("TXN", "second", "EVAL", SCRIPT, 0, 0)
            if not transient(told) or time.monotonic() > deadline:
                break
        other.insist("SET", "head", "order:1990")
        node.send_signal(signal.SIGCONT)
        time.sleep(5)
        paid, outcome = other.insist("GET", "paid"), other.insist("PEEK", "second")
        is_refused = failed(told) and not transient(told)
        require(paid == b"0" or not is_refused, f"the caller was told '{told!s:.60}', but the ID is {outcome}")


judge(check)
