"""After its upgrade is finalized, a standby still lets an older backup's follower take over, and `promote` then lies.

A standby that the previous release (DEFECTS_PREVIOUS) formed runs the new one. It moves on to a newer backup, and its
upgrade is finalized while that follower runs. Every command is of the new release. A supervisor restarts the old
command, which displaces the right one. The old backup is stopped, there is a trade, the newer backup gets SIGTERM, and
the standby is promoted. The trade is missing, and `promote` says "that is all that the backup had". The control
finalizes before the move.

docs/operate/standby.md: the command "refuses a backup that began before the one that the standby has moved to, so a
supervisor that restarts the old command does no harm". That is excused only "Until the standby's upgrade is finalized".

The cause: `Follower::run` (shell/cli/src/backup/follow.rs) sends `SettingsOrder::Follow` once, as it starts, and
`Authority::note` drops it at version 1. Nothing sends it when the version rises, so `backup_began` stays 0 for as long
as that follower runs.
"""

import os
import time

import rig
from backups import Backup
from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, Skipped, judge, require
from standbys import Follower, set_up


class Upgraded(Cluster):
    def form(self):
        rig.BINARY = os.environ["DEFECTS_PREVIOUS"]
        super().form()
        rig.BINARY = BINARY
        self.restart()
        set_up(30, self.unhealthy, "the restart")

    def finalize(self):
        if "is at version 2" not in (said := self.command("upgrade", "finalize").stdout):
            raise SetUpFailed(f"finalize said: {said}")


def check():
    if "DEFECTS_PREVIOUS" not in os.environ:
        raise Skipped("needs the previous release's binary in DEFECTS_PREVIOUS")
    with Cluster(1, 2, 512) as first, Upgraded(1, 2, 512, PORT + 20) as standby:
        client = first.client()
        client.insist("SET", "wallet:{ann}", 100)
        older = Backup(first, "--follow", folder="week-1").await_snapshot()
        Follower(standby, older.folder).await_following()
        newer = Backup(first, "--follow", folder="week-2").await_snapshot()
        begun = time.time() * 1000
        set_up(20, lambda: standby.status()["restoring"]["standby_as_of"] <= begun and "it is behind", "the standby")
        if CONTROL:
            standby.finalize()
        right = Follower(standby, newer.folder).await_following()
        standby.finalize()
        time.sleep(5)

        again = Follower(standby, older.folder)
        set_up(20, lambda: not again.has_ended() and "following" not in again.said() and "silence", "the restart")
        older.process.terminate()
        older.process.wait(30)
        client.insist("TXN", "order-17", "ADD", "wallet:{ann}", -30, "ADD", "wallet:{bob}", 30)
        newer.process.terminate()
        if newer.process.wait(30) or (done := standby.command("promote")).returncode:
            raise SetUpFailed("the backup or the promotion failed")
        require(
            standby.client().insist("GET", "wallet:{ann}") == b"70" or "that is all" not in done.stdout,
            f"the right follower's status is {right.process.poll()}, the standby lacks an acknowledged trade, and "
            f"promote said: {done.stdout.strip().splitlines()[-1]}",
        )


judge(check)
