"""A Python game charges a fee and runs a script in one TXN. The script returns a list that holds an error as a value,
such as "ERR invalid password" for a guild's door. The transaction commits, so `run`, `outcome` and `peek` must say so.
The control's errors have other words.

P4 and P58: an ID returns its one final outcome. This is the kind of rust_refuses_committed, in another package.

Cause: redis-py's parser raises, even from inside an array, any error that it maps to a ConnectionError: "ERR invalid
password", WRONGPASS, NOAUTH and LOADING among them. `_send_until_final` (clients/python/tallyport/client.py) takes the
first three for a refused login, so it raises AuthenticationError as if nothing had run, and the last for a dead node."""

from game_programs import in_python, result
from rig import CONTROL, Cluster, SetUpFailed, judge, require

ERRORS = ["ERR sold out", "BADPIN", "BUSY map"] if CONTROL else ["ERR invalid password", "NOAUTH not a member", "LOADING map"]
PROGRAM = """
import json, sys
from tallyport import Client, Transaction
client, told = Client([sys.argv[1]], patience=2), []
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
        told = result(in_python(cluster.root, PROGRAM), cluster.address(0), *ERRORS)
        if cluster.client().insist("GET", "fees") != b"3":
            raise SetUpFailed("not all three have committed")
        wrong = [it for it in told if it is not True]
        require(not wrong, f"{len(wrong)} of {len(told)} calls about commits raised {sorted(set(wrong))}")


judge(check)
