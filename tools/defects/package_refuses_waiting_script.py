"""A game server runs one TXN through the Python package. Its script walks a queue of orders, and pays for the last. The node
is frozen with the first copy in its socket. The package resends to another node, where the queue is just then too long:
"script waited for too many replies, and had no effect". That error leaves the ID unused, and so says nothing of the
first copy. The package must give up with `Unsettled`, as it does for NOSCRIPT and the CPU limit. Instead it raised the
error as final. The queue then shrinks, the node wakes, and the first copy pays. The control freezes no node.

docs/clients.md: `run` goes on "until the outcome is final", and otherwise gives up with `Unsettled`. P4, P25.

Cause: `Error::may_pass` (core/redis/src/error.rs) has gained SCRIPT_WAITS_TOO_OFTEN and the refusal to list keys, but no
package's list has: `concerns_one_copy` (Python), `OF_ONE_COPY` (Rust), `ofOneCopy` (Go) and its twin in TypeScript."""

import signal
import time

from game_programs import GameServer, in_python
from rig import CONTROL, Cluster, SetUpFailed, judge, require

SCRIPT = """local order = redis.call('GET', 'head')
while true do local after = redis.call('GET', order) if not after then break end order = after end
return redis.call('INCRBY', 'paid', 30)"""
PROGRAM = f"""
import sys
from tallyport import Client, Unsettled
client = Client(sys.argv[1:])
for id in map(str.strip, sys.stdin):
    try:
        print(client.insist("TXN", id, "EVAL", {SCRIPT!r}, 0, 0))
    except Unsettled:
        print("unsettled")
    except Exception as error:
        print("refused:", str(error)[:60])
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        other, node = cluster.client(1), cluster.processes[0]
        other.insist("MSET", "head", "order:1990", *[word for n in range(2000) for word in (f"order:{n}", f"order:{n + 1}")])
        with GameServer(in_python(None, PROGRAM), *map(cluster.address, range(3))) as server:
            if "committed" not in (first := server("first")):
                raise SetUpFailed(f"the first TXN got {first}")
            other.insist("MSET", "head", "order:0", "paid", 0)
            if not CONTROL:
                node.send_signal(signal.SIGSTOP)
            told = server("second")
            other.insist("SET", "head", "order:1990")
            node.send_signal(signal.SIGCONT)
            time.sleep(5)
        paid, outcome = other.insist("GET", "paid"), other.insist("PEEK", "second")
        require(paid == b"0" or not told.startswith("refused"), f"the caller was told {told!r}, but the ID is {outcome}")


judge(check)
