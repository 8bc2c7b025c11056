"""Eve has 100 coins, and claims a reward of 50 twice. The operator saves the second claim from the feed, as docs/learn/history.md
says. The cluster is then replaced by a restore of a backup from just before that claim, as a promoted standby may also be. There
undo.py prints "reversed", exits with 0 and takes 50 coins that this cluster never gave her, although the ID has no outcome there.
The control takes the backup after the claim. The first claim, which the backup has, must still be reversible, and once the second has
been sent again, its old line and its new one must together take it back only once.

Promise (N53): "`undo.py` reverses exactly, never twice, and refuses what it cannot".

Cause: nothing asks whether the cluster has the original. An add's only guard is that the counter holds that much, and the one test
that would notice, `changes_since`, is skipped for BALANCES (`check_expiries` in clients/python/examples/undo.py)."""

from backups import Backup
from recipes import enable_history, undo, undo_from
from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, judge, require

WALLET = "wallet:{eve}"


def claim(cluster, number):
    cluster.client().insist("TXN", f"daily-eve-{number}", "ADD", "mint", -50, "ADD", WALLET, 50)


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as second:

        def undo_old_line(number):
            return undo_from(second, f"{BINARY} changes --host {first.address(0)} | grep daily-eve-{number}")

        def expect(coins, said):
            held = int(second.client().insist("GET", WALLET))
            require(held == coins, f"undo.py said {said!r}, and Eve has {held} coins, not {coins}")

        enable_history(first)
        first.client().insist("SET", WALLET, 100)
        claim(first, 1)
        if CONTROL:
            claim(first, 2)
        backup = Backup(first)
        if backup.process.wait(60) or second.command("restore", "--from", backup.folder).returncode:
            raise SetUpFailed("the backup or the restore failed")
        claim(first, 2)
        expect(150, undo_old_line(2))
        claim(second, 2)
        expect(150, [undo_old_line(2), undo(second, "daily-eve-2")])
        expect(100, undo_old_line(1))


judge(check)
