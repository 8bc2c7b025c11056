"""usage: traders.py [--routed] CALLERS HOST...

Callers share one client, and trade until standard input ends. Caller N pays one coin at a time
between two wallets of its own, under the hash tags pN and pN+1. For each outcome it prints its
number, how the trade ended, and the node that the client is using.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tallyport import Client, Transaction

routed = "--routed" in sys.argv
count, *hosts = (word for word in sys.argv[1:] if word != "--routed")
count, client, done = int(count), Client(hosts, patience=120, routed=routed), threading.Event()


def trade(caller):
    payer, payee = f"python:{caller}:payer:{{p{caller}}}", f"python:{caller}:payee:{{p{caller + 1}}}"
    while not done.is_set():
        outcome = client.run(Transaction.near(payer).add(payer, -1).add(payee, 1))
        sys.stdout.write(f"{caller} {'committed' if outcome else 'aborted'} {client.host}\n")
        sys.stdout.flush()
        time.sleep(0.01)


with ThreadPoolExecutor(count) as pool:
    callers = pool.map(trade, range(count))
    sys.stdin.read()
    done.set()
    list(callers)
