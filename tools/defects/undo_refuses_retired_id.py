"""Outcomes are retired after a few seconds, and history is kept for an hour. Eve claims 50 coins under an ID that ends in a UUIDv7, as the
project's clients make them. Once that ID has expired, undo.py is given the claim's line from this same cluster. The histories of both keys
show it, so it must be reversed. In the control outcomes are kept for ever.

Promise (N53), and docs/learn/history.md: "Either the history of one of its keys must show the transaction, or its ID must have committed there."

Cause: `check_present` in clients/python/examples/undo.py asks PEEK before it reads the histories, and lets its error, EXPIRED, end the reversal,
although the outcome is needed only if no history shows the original."""

import time
import uuid

from recipes import enable_history, undo
from rig import CONTROL, Cluster, eventually, failed, judge, require

WALLET = "wallet:{eve}"


def check():
    with Cluster(1, 2, 1024) as cluster:
        enable_history(cluster)
        client = cluster.client()
        client.insist("SET", WALLET, 100)
        now = f"{int(time.time() * 1000):012x}"
        claim = f"{{eve}}{now[:8]}-{now[8:]}-7{str(uuid.uuid4())[15:]}"
        client.insist("TXN", claim, "ADD", "mint", -50, "ADD", WALLET, 50)
        if not CONTROL:
            time.sleep(11)
            client.insist("RETENTION", 10)
            eventually(30, lambda: not failed(client("PEEK", claim)) and "the ID has not expired", "retiring")
        said = undo(cluster, claim)
        held = int(client.insist("GET", WALLET))
        require(held == 100, f"undo.py said {said!r}, and Eve has {held} coins, not 100")


judge(check)
