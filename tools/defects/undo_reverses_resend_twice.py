"""Ann buys from the best seller with a script that has an ID, and Bob gets her 50 coins. The operator saves that line from the feed.
The cluster is then replaced by a restore from just before it, as by a promoted standby, and Ann's client resends the same request,
as docs/operate/standby.md says. There the best seller is Cat. Given both lines, undo.py reverses both: Ann is refunded twice, and
Bob loses 50 coins that this cluster never gave him. In the control, the best seller is Bob in both clusters.

Promise (N53): "`undo.py` reverses exactly, never twice, and refuses what it cannot".

Cause: `check_present` in clients/python/examples/undo.py zipped the keys' histories, so the shortest ended the search. Bob's is empty,
so Ann's, which shows the new run, was dropped. It then took PEEK's `committed`, which is the new run's, for the original's."""

from backups import Backup
from recipes import enable_history, undo, undo_from
from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, failed, judge, require

WALLETS = ["wallet:{ann}", "wallet:{bob}", "wallet:{cat}"]
BUY = "redis.call('INCRBY', redis.call('GET', KEYS[1]), 50) redis.call('DECRBY', KEYS[2], 50) return 1"


def buy(cluster):
    if failed(reply := cluster.client().block([("TXID", "order-18"), ("EVAL", BUY, 2, "best-seller", WALLETS[0])])):
        raise SetUpFailed(reply)


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as second:
        enable_history(first)
        first.client().insist("MSET", "best-seller", WALLETS[1 if CONTROL else 2], *[it for key in WALLETS for it in (key, 100)])
        backup = Backup(first)
        if backup.process.wait(60) or second.command("restore", "--from", backup.folder).returncode:
            raise SetUpFailed("the backup or the restore failed")
        first.client().insist("SET", "best-seller", WALLETS[1])
        buy(first)
        buy(second)
        said = [undo_from(second, f"{BINARY} changes --host {first.address(0)} | grep order-18"), undo(second, "order-18")]
        held = [int(it) for it in second.client().insist("MGET", *WALLETS)]
        require(held == [100] * 3, f"undo.py said {said}, and Ann, Bob and Cat have {held}, not 100 each")


judge(check)
