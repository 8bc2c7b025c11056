"""Threads share a client of the Python package, and one thread closes it, as at a shutdown. Calls that are under way must end with
their outcome or with `Unsettled`. Some raise ValueError or AttributeError instead, although they have committed. The package
raises ValueError for a request that it never sent. In the control nobody closes the client.

P197: with no final answer a call ends `Unsettled`. The TypeScript and Go packages wait for their calls as they close.

Cause: `Client.close` (clients/python/tallyport/client.py) disconnects connections that other threads are reading, and
`_send_until_final` catches only `redis.RedisError`. Fix: let `close` wait for the calls that are under way."""

from game_programs import in_python, result
from rig import CONTROL, Cluster, judge, require

PROGRAM = """
import json, sys, threading, time
from tallyport import Client, Transaction, Unsettled
odd = {}
def pay(client, stop):
    while not stop.is_set():
        payment = Transaction.near("wallet:{ann}").add("wallet:{ann}", -30)
        try:
            client.run(payment)
        except Unsettled:
            pass
        except Exception as error:
            odd[payment.id] = repr(error)
for _ in range(40):
    client, stop = Client([sys.argv[1]]), threading.Event()
    threads = [threading.Thread(target=pay, args=(client, stop)) for _ in range(8)]
    [it.start() for it in threads]
    time.sleep(0.1)
    stop.set()
    if sys.argv[2] == "close":
        client.close()
    [it.join() for it in threads]
print(json.dumps(odd))
"""


def check():
    with Cluster(memory_mib=256) as cluster:
        odd = result(in_python(cluster.root, PROGRAM), cluster.address(0), "wait" if CONTROL else "close")
        client = cluster.client()
        paid = [error for id, error in odd.items() if client.insist("OUTCOME", id)[0] == b"committed"]
        require(not paid, f"{len(paid)} payments committed, and `run` raised {sorted(set(paid))}")


judge(check)
