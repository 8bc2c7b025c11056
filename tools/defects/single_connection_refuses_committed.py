"""As python_refuses_committed.py, but the client is given redis-py's `single_connection_client`, which the control
leaves out. The transaction commits, so `run`, `outcome` and `peek` must say so (P4, P58).

Cause: SharedRedis (clients/python/tallyport/shared.py) changes the connection class after redis-py's constructor,
which has by then made that one connection."""

from game_programs import in_python, result
from rig import CONTROL, Cluster, SetUpFailed, judge, require

ERRORS = ["ERR invalid password", "NOAUTH not a member", "LOADING map"]
PROGRAM = """
import json, sys
from tallyport import Client, Transaction
client, told = Client([sys.argv[1]], patience=2, single_connection_client=sys.argv.pop() == "False"), []
for n, error in enumerate(sys.argv[2:]):
    entry = Transaction(f"entry-{n}", (("ADD", "fees", 1), ("EVAL", "return {1, redis.error_reply(ARGV[1])}", 0, 1, error)))
    for call, argument in [(client.run, entry), (client.outcome, entry.id), (client.peek, entry.id)]:
        try:
            told.append(call(argument).committed)
        except Exception as failure:
            told.append(type(failure).__name__)
print(json.dumps(told))
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        told = result(in_python(cluster.root, PROGRAM), cluster.address(0), *ERRORS, CONTROL)
        if cluster.client().insist("GET", "fees") != b"3":
            raise SetUpFailed("not all three have committed")
        wrong = [it for it in told if it is not True]
        require(not wrong, f"{len(wrong)} of {len(told)} calls about commits raised {sorted(set(wrong))}")


judge(check)
