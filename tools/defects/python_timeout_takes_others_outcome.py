"""A game server uses the Python package, and puts a time limit on each job with a signal, as Celery's soft limit, RQ
and `signal.alarm` do. Now and then the limit strikes during `client.run`. The next `run` is then given the outcome of
the interrupted transaction: a purchase whose guard failed is reported as committed, or one that was paid as aborted.
The connection can stay one reply behind for many calls. No node fails. In the control the handler raises nothing.

P58, P22 and P4: `run` gives the outcome of its own transaction. docs/clients.md: "Threads may share a client."

Cause: redis-py drops a connection only if the exception comes inside its send or its read. If it comes between the two,
`Redis._execute_command` puts the connection back into the pool with a reply owed, and the pool's `can_read` test misses
a reply that has yet to arrive. clients/python/tallyport/shared.py (`SharedRedis.execute_command`) does not guard that.
Fix: mark a connection as owing a reply from before the send until after the read, and disconnect a marked one when
it is released or taken. Pipelines need the same."""

from game_programs import in_python, result
from rig import CONTROL, Cluster, SetUpFailed, judge, require

PROGRAM = """
import json, random, signal, sys, time
from tallyport import Client, Transaction

class TimeLimit(Exception): pass
def strike(*_):
    if is_limited and sys.argv[2] == "raise": raise TimeLimit

client, is_limited, struck, wrong, usual = Client([sys.argv[1]]), False, 0, [], 0.001
signal.signal(signal.SIGALRM, strike)
end, number = time.monotonic() + 60, 0
while struck < 3000 and len(wrong) < 20 and time.monotonic() < end and (struck or number < 3000):
    number += 1
    try:
        try:
            is_limited = True
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, usual))
            client.run(Transaction.near("wallet:{ann}").add("wallet:{ann}", 1))
        finally:
            is_limited = False
    except TimeLimit:
        struck += 1
    signal.setitimer(signal.ITIMER_REAL, 0)
    # Bob has no coins, and this call has no limit.
    purchase = Transaction.near("wallet:{bob}").require("wallet:{bob}", ">=", 30).add("wallet:{bob}", -30)
    began = time.monotonic()
    if client.run(purchase).committed:
        wrong.append(purchase.id)
        client.close()
    usual = 0.9 * usual + 0.1 * (time.monotonic() - began)
print(json.dumps([struck, wrong]))
"""


def check():
    with Cluster(memory_mib=256) as cluster:
        struck, wrong = result(in_python(cluster.root, PROGRAM), cluster.address(0), "ignore" if CONTROL else "raise")
        if not CONTROL and not struck:
            raise SetUpFailed("no limit struck")
        truth = {cluster.client().insist("PEEK", id)[0] for id in wrong}
        require(not wrong, f"after {struck} interrupted calls, {len(wrong)} later purchases were reported as committed, and PEEK says {truth}")


judge(check)
