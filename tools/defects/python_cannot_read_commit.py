"""The Python package has `decode_responses=True`, which its docstring offers. A purchase reads back an item whose value
is not UTF-8, and commits. The package must say so. Instead `run`, `outcome` and `peek` all raise UnicodeDecodeError,
for ever. That is a ValueError, as for a request that was never sent. In the control the item is text.

P4: "Asking by its ID returns that outcome". P197: with no final answer a call ends `Unsettled`.

Cause: clients/python/tallyport/client.py lets redis-py decode an outcome strictly. The report of bugs/clients noted
this, and had no script for it."""

from game_programs import in_python, result
from rig import CONTROL, Cluster, SetUpFailed, judge, require

PROGRAM = """
import json, sys
from tallyport import Client, Transaction
client, told = Client(sys.argv[1:], decode_responses=True), []
buy = Transaction("{ann}order-1").add("wallet:{ann}", -30).get("sword")
for call, argument in ((client.run, buy), (client.outcome, buy.id), (client.peek, buy.id)):
    try:
        told.append(call(argument).committed)
    except Exception as error:
        told.append(type(error).__name__)
print(json.dumps(told))
"""


def check():
    with Cluster() as cluster:
        client = cluster.client()
        client.insist("MSET", "wallet:{ann}", 100, "sword", "+3" if CONTROL else b"\x08\x96\x01")
        told = result(in_python(cluster.root, PROGRAM), cluster.address(0))
        if client.insist("GET", "wallet:{ann}") != b"70":
            raise SetUpFailed("the purchase did not commit")
        require(told == [True] * 3, f"Ann has paid 30 coins, but run, outcome and peek gave {told}")


judge(check)
