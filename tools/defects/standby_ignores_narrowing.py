"""Both clusters are set up by the same steps: each gets an admin with a password, as whom the commands log in, and
`ACL SETUSER default -@admin`. While the standby follows, the first cluster takes away strangers' writes too, by
`ACL SETUSER default -@write`. The standby does not, so after the promotion a stranger can write. The follower does name the
user. The control leaves the standby's `default` to the follower. VARIANT=killed does so too, but kills the follower among
the edits of the checkpoint that narrows `default`, and runs it again.

Promise (docs/operate/standby.md): "If the first cluster switches off, narrows or lacks the user `default`, so does the
standby", and "You may kill it at any moment".

Cause: since 4753b1aa a `default` that matches the backup's counts as the standby's own, as does one whose next rules have
been noted but not set. `plan` (shell/cli/src/backup/settings.rs) then takes any rules that begin with `on nopass` for
opening it, even if they give less than it has."""

import os
import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, failed, judge, require
from standbys import Follower, switch_over

IS_KILLED = os.environ.get("VARIANT") == "killed"


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby:
        (first.root / "password").write_text("sesame")
        login = ("--user", "admin", "--password-file", first.root / "password")
        east, west = first.client(), standby.client()
        for admin in east, west:
            admin.insist("ACL", "SETUSER", "admin", "on", ">sesame", "~*", "+@all")
            admin.insist("AUTH", "admin", "sesame")
            if admin is east or not (CONTROL or IS_KILLED):
                admin.insist("ACL", "SETUSER", "default", "-@admin")
        east.insist("SET", "wallet:{ann}", 100)
        backup = Backup(first, "--follow", *login).await_snapshot()
        follower = Follower(standby, backup.folder, *login).await_following()
        time.sleep(2)

        if IS_KILLED:
            follower.process.kill()
            for number in range(100):
                east.insist("ACL", "SETUSER", f"app-{number}")
        east.insist("ACL", "SETUSER", "default", "-@write")
        if IS_KILLED:
            time.sleep(3)
            follower, deadline = Follower(standby, backup.folder, *login), time.monotonic() + 20
            while west("ACL", "GETUSER", "app-0") is None:
                if time.monotonic() > deadline:
                    raise SetUpFailed("the follower gave no users")
            if not CONTROL:
                follower.process.kill()
                Follower(standby, backup.folder, *login).await_following()
        switch_over(backup, standby, *login)

        rules = [it for admin in (east, west) for it in admin.insist("ACL", "LIST") if it.startswith(b"user default")]
        reply = standby.client()("DECRBY", "wallet:{ann}", 100)
        require(failed(reply), f"the first cluster and the standby have {rules}, and a stranger's DECRBY got {reply}")


judge(check)
