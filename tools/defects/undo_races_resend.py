"""Eve claims 50 coins from `mint`, and the operator saves that line. The cluster is replaced by a restore from just before it, as by a
promoted standby, and other players go on claiming there. While undo.py works on the saved line, Eve's client resends its request, as
docs/operate/standby.md says. undo.py reverses the saved line, and later the new run's line too, so one claim is taken back twice.
In the control the resend comes before undo.py starts.

Promise (N53): "`undo.py` reverses exactly, never twice, and refuses what it cannot".

Cause: `check_present` in clients/python/examples/undo.py read the histories from their newest lines, and asked PEEK only afterwards. A run
that committed in between was in neither, and its outcome was taken for the original's."""

import time
from concurrent.futures import ThreadPoolExecutor

from backups import Backup
from recipes import enable_history, undo, undo_from
from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, judge, require

WALLET, OTHERS = "wallet:{eve}", 150_000


def claim(cluster):
    cluster.client().insist("TXN", "daily-eve", "ADD", "mint", -50, "ADD", WALLET, 50)


def check():
    with Cluster(1, 2, 1024) as first, Cluster(1, 2, 1024, PORT + 20) as second:
        enable_history(first)
        first.client().insist("SET", WALLET, 100)
        backup = Backup(first)
        if backup.process.wait(60) or second.command("restore", "--from", backup.folder).returncode:
            raise SetUpFailed("the backup or the restore failed")
        claim(first)
        client = second.client()
        for start in range(0, OTHERS, 500):
            client.pipeline([("TXN", f"other-{it}", "ADD", "mint", -1, "ADD", f"wallet:{{mint}}{it}", 1) for it in range(start, start + 500)])
        if CONTROL:
            claim(second)
        with ThreadPoolExecutor() as pool:
            began = time.monotonic()
            old_line = pool.submit(undo_from, second, f"{BINARY} changes --host {first.address(0)} | grep daily-eve")
            time.sleep(1.5)
            claim(second)
            said, took = [old_line.result()], time.monotonic() - began
        said.append(undo(second, "daily-eve"))
        held = int(client.insist("GET", WALLET))
        require(held == 100, f"undo.py said {said}, the first in {took:.1f} s, and Eve has {held} coins, not 100")


judge(check)
