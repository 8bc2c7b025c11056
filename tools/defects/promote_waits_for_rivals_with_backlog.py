"""As promote_waits_for_rival_followers, but the backup has 60 MB that the standby lacks, which no follower can stage before the next
one takes over and drops its round. `promote` must open the standby, with or without those changes.

docs/operate/standby.md: "run `restore --follow` under a supervisor", "If two run, the later one takes over", "`promote` needs only
the standby", and "It waits for as long as that command gets on".

Only counts end the wait of `await_follower` (shell/cli/src/backup/promote.rs), and these followers are replaced before their first.
Each new epoch and each chunk that is staged again counts as getting on. In the control there is only one supervisor."""

import os

from backups import Backup
from rig import CONTROL, PORT, Cluster, judge, require
from standbys import Follower
from supervisors import supervised


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby:
        backup = Backup(first, "--follow").await_snapshot()
        Follower(standby, backup.folder).await_following().process.kill()
        client = first.client()
        for batch in range(120):
            client.insist("MSET", *[word for key in range(500) for word in (f"{batch}:{key}", os.urandom(1000))])
        backup.process.terminate()
        backup.process.wait(30)
        with supervised(standby, backup.folder, 1 if CONTROL else 3, restart_delay=0.1, start_interval=0.07):
            before = standby.status().get("restoring")
            done = standby.command("promote", timeout=40)
            after = standby.status().get("restoring")
        require(done.returncode == 0, f"promote: {done.stdout.strip()[-200:]}, while the standby went from {before} to {after}")


judge(check)
