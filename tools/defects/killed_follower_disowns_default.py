"""Nobody touches the standby's `default`: the follower gives it the first cluster's rules, `~wallet:* +@read +@write`. The first
cluster then adds some users, takes away strangers' writes and lets them read `price:*`. The follower is killed among that
checkpoint's edits, and is run again. It now calls `default` the standby's own and leaves it, so after a promotion that says
"that is all" a stranger can write. VARIANT=wider only adds `~price:*`, which the promoted standby then refuses.
The control does not kill the follower among its edits.

Promise (docs/operate/standby.md): "You may kill it at any moment and run it again", and the standby takes the users "and each
later change to them". The exception is only for a `default` that "you have shut or narrowed ... yourself".

Cause: `give_to` (shell/cli/src/backup/settings.rs) replaces the noted hash of `default` by that of its next rules before it sets
them. After a kill the rules in force are not noted, so `plan` finds `is_own`. b5129826 mends that only for pure narrowings."""

import os
import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, failed, judge, require
from standbys import Follower, switch_over

IS_WIDER = os.environ.get("VARIANT") == "wider"


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby:
        (first.root / "password").write_text("sesame")
        login = ("--user", "admin", "--password-file", first.root / "password")
        east, west = first.client(), standby.client()
        for admin in east, west:
            admin.insist("ACL", "SETUSER", "admin", "on", ">sesame", "~*", "+@all")
            admin.insist("AUTH", "admin", "sesame")
        east.insist("ACL", "SETUSER", "default", "-@admin", "resetkeys", "~wallet:*")
        east.insist("MSET", "wallet:{ann}", 100, "price:axe", 5)
        backup = Backup(first, "--follow", *login).await_snapshot()
        follower = Follower(standby, backup.folder, *login).await_following()
        time.sleep(2)

        follower.process.kill()
        for number in range(100):
            east.insist("ACL", "SETUSER", f"app-{number}")
        east.insist("ACL", "SETUSER", "default", "~price:*", *([] if IS_WIDER else ["-@write"]))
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
        read, write = standby.client().pipeline([("GET", "price:axe"), ("DECRBY", "wallet:{ann}", 100)])
        require(
            read == b"5" and failed(write) != IS_WIDER,
            f"the first cluster and the standby have {rules}; a stranger's GET got {read!s:.30} and DECRBY {write!s:.30}",
        )


judge(check)
