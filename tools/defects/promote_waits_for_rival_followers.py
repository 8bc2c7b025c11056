"""Three machines each run `restore --follow` under a supervisor that restarts it after 0.1 s, so they take the standby from each
other in turn. The standby keeps up all the same. The backup ends, the standby has all of it, and the operator runs `promote`, which
must open the standby.

docs/operate/standby.md: "run `restore --follow` under a supervisor", "If two run, the later one takes over and the earlier exits
with status 1", and "`promote` first lets `restore --follow` bring whatever is left in the backup".

`await_follower` (shell/cli/src/backup/promote.rs) needed two counts from one follower, and each is replaced after its first. Every
new epoch counts as getting on, so `--wait` never ran out. In the control there is only one supervisor."""

import threading
import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, judge, require
from standbys import Follower, pay_everybody

RESTART_DELAY = 0.1


def supervise(standby, folder, is_over):
    while not is_over.is_set():
        Follower(standby, folder).process.wait()
        time.sleep(RESTART_DELAY)


def check():
    is_over = threading.Event()
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby:
        backup = Backup(first, "--follow").await_snapshot()
        Follower(standby, backup.folder).await_following().process.kill()
        try:
            for _ in range(1 if CONTROL else 3):
                threading.Thread(target=supervise, args=(standby, backup.folder, is_over), daemon=True).start()
                time.sleep(1.1)
            pay_everybody(first, standby, 0, "wages")
            backup.process.terminate()
            backup.process.wait(30)
            done = standby.command("promote", timeout=40)
        finally:
            is_over.set()
            time.sleep(0.5)
        require(done.returncode == 0, f"the standby had all of the backup, but promote: {done.stdout.strip()[-200:]}")


judge(check)
