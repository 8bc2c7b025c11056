"""Both clusters are set up by the same steps, which give `default` a password. It leaks, the first cluster replaces it, and
the standby follows, so that neither takes it. Later the first cluster lets strangers read prices, and nothing else. On the
standby the leaked password then works again, with an admin's rights, and still does after the promotion.
With VARIANT=off or VARIANT=delete, the user is switched off or deleted instead of getting a new password.

Promise (docs/operate/standby.md): the standby takes "each later change" to users, and "If the first cluster switches off,
narrows or lacks the user `default`, so does the standby". A password that was taken away must not come back.

Cause: the arm `(true, false) => chosen` of `rules_for_default` (shell/cli/src/backup/strangers.rs) puts back all of the
operator's old rules, with their password hashes and rights. The control leaves out the last edit."""

import os
import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, failed, judge, require
from standbys import Follower, set_up, switch_over

REVOKE = {
    "replace": ("SETUSER", "default", "resetpass", ">fresh"),
    "off": ("SETUSER", "default", "off", "resetpass"),
    "delete": ("DELUSER", "default"),
}[os.environ.get("VARIANT", "replace")]


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby:
        (first.root / "password").write_text("sesame")
        login = ("--user", "admin", "--password-file", first.root / "password")
        east, west = first.client(), standby.client()
        for admin in east, west:
            admin.insist("ACL", "SETUSER", "admin", "on", ">sesame", "~*", "+@all")
            admin.insist("AUTH", "admin", "sesame")
            admin.insist("ACL", "SETUSER", "default", ">leaked")
        east.insist("SET", "wallet", 100)
        backup = Backup(first, "--follow", *login).await_snapshot()
        Follower(standby, backup.folder, *login).await_following()
        east.insist("ACL", *REVOKE)
        time.sleep(4)
        set_up(20, lambda: not standby.client()("AUTH", "leaked").startswith("WRONGPASS") and "it works", "revoking")
        if not CONTROL:
            east.insist("ACL", "SETUSER", "default", "reset", "on", "nopass", "~price:*", "+@read")
        switch_over(backup, standby, *login)

        holder = standby.client()
        replies = [holder(*it.split()) for it in ("AUTH leaked", "DECRBY wallet 100", "ACL SETUSER extra on >x ~* +@all")]
        require(all(map(failed, replies[1:])), f"with the revoked password, AUTH, DECRBY and ACL SETUSER got {replies}")


judge(check)
