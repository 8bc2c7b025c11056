"""Three machines each run `restore --follow` under a supervisor that restarts it after 0.1 s, so they take the standby from each
other in turn. The standby keeps up all the same. The backup ends, the standby has all of it, and the operator runs `promote`, which
must open the standby.

docs/operate/standby.md: "run `restore --follow` under a supervisor", "If two run, the later one takes over and the earlier exits
with status 1", and "`promote` first lets `restore --follow` bring whatever is left in the backup".

`await_follower` (shell/cli/src/backup/promote.rs) needed two counts from one follower, and each is replaced after its first. Every
new epoch counts as getting on, so `--wait` never ran out. In the control there is only one supervisor."""

from backups import Backup
from rig import CONTROL, PORT, Cluster, judge, require
from standbys import Follower, pay_everybody
from supervisors import supervised


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby:
        backup = Backup(first, "--follow").await_snapshot()
        Follower(standby, backup.folder).await_following().process.kill()
        with supervised(standby, backup.folder, 1 if CONTROL else 3, restart_delay=0.1, start_interval=1.1):
            pay_everybody(first, standby, 0, "wages")
            backup.process.terminate()
            backup.process.wait(30)
            done = standby.command("promote", timeout=40)
        require(done.returncode == 0, f"the standby had all of the backup, but promote: {done.stdout.strip()[-200:]}")


judge(check)
