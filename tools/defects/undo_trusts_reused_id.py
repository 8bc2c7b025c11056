"""A game numbers its orders from a counter. Order 18 pays Eve 50 coins, and the operator saves its line from the feed. The cluster
is then replaced by a restore from just before it, which winds the counter back too, so there order 18 pays Bob 5 coins. Given the
saved line, undo.py prints "reversed", and takes 50 coins that this cluster never gave Eve. The control gives Bob's order another ID.

Promise (N53): "`undo.py` reverses exactly, never twice, and refuses what it cannot".
docs/learn/history.md: "It refuses a transaction that the cluster may lack", and "If that history shows that the ID has run anew".

Cause: `check_present` in clients/python/examples/undo.py zipped the keys' histories, so the shortest ended the search. Eve's is empty,
so the line of `mint` that shows the new run was dropped. It then took any `committed` from PEEK for the original's."""

from backups import Backup
from recipes import enable_history, undo_from
from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, judge, require


def pay(cluster, wallet, coins, prefix="order"):
    client = cluster.client()
    client.insist("TXN", f"{prefix}-{client.insist('INCR', 'orders')}", "ADD", "mint", -coins, "ADD", wallet, coins)


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as second:
        enable_history(first)
        first.client().insist("MSET", "wallet:{eve}", 100, "orders", 17)
        backup = Backup(first)
        if backup.process.wait(60) or second.command("restore", "--from", backup.folder).returncode:
            raise SetUpFailed("the backup or the restore failed")
        pay(first, "wallet:{eve}", 50)
        pay(second, "wallet:{bob}", 5, "other" if CONTROL else "order")
        said = undo_from(second, f"{BINARY} changes --host {first.address(0)} | grep order-18")
        held = int(second.client().insist("GET", "wallet:{eve}"))
        require(held == 100, f"undo.py said {said!r}, and Eve has {held} coins, not 100")


judge(check)
