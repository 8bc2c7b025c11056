"""A follower switches the standby's `default` user on again after its operator has switched it off.

Two clusters without TLS each get an admin with a password, as whom both commands log in. The first cluster is on a
private network, and stays open. Once the standby follows, its operator shuts it to strangers by `ACL SETUSER default
off`. Then some other user is added on the first cluster (or, with VARIANT=restart, the follower is merely run again).
The follower sets the standby's `default` back to `on nopass ~* +@all` and says nothing, so after the promotion any
stranger is its admin. VARIANT=narrow leaves `default` only its reads instead. The control shuts `default` in the same
way, but before the standby is filled.

What must hold (docs/operate/standby.md): "If you have shut or narrowed the standby's `default` yourself, no backup
opens it to strangers."

The cause: `give_to` (shell/cli/src/backup/settings.rs) notes every user whose step is not `Leave` as having come from
the backup, and that includes `Matches`. Two new clusters have the same `default`, so the first fill notes it. From then
on `plan` takes any rules with `nopass` for the backup's own (`is_own` is false), and overwrites them. f4bd482c never
gave a standby a `default` with `nopass`.
"""

import os
import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, failed, judge, require
from standbys import Follower, switch_over

VARIANT = os.environ.get("VARIANT")
SHUT = ["-@all", "+@read"] if VARIANT == "narrow" else ["off"]


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby:
        (first.root / "password").write_text("sesame")
        login = ("--user", "admin", "--password-file", first.root / "password")
        east, west = first.client(), standby.client()
        for admin in east, west:
            admin.insist("ACL", "SETUSER", "admin", "on", ">sesame", "~*", "+@all")
            admin.insist("AUTH", "admin", "sesame")
        east.insist("SET", "wallet:{ann}", 100)
        if CONTROL:
            west.insist("ACL", "SETUSER", "default", *SHUT)
        backup = Backup(first, "--follow", *login).await_snapshot()
        follower = Follower(standby, backup.folder, *login).await_following()
        time.sleep(2)

        west.insist("ACL", "SETUSER", "default", *SHUT)
        if not failed(standby.client()("ACL", "LIST")):
            raise SetUpFailed("strangers are still the standby's admins")
        if VARIANT == "restart":
            follower.process.kill()
            follower = Follower(standby, backup.folder, *login).await_following()
        else:
            east.insist("ACL", "SETUSER", "shop", "on", ">shops-password", "~shop:*", "+@read")
        switch_over(backup, standby, *login)

        rules = [it for it in west.insist("ACL", "LIST") if it.startswith(b"user default")]
        reply = standby.client()("FLUSHALL")
        require(
            failed(reply),
            f"the operator set the standby's default to {SHUT}, but it is now {rules}, and a stranger's FLUSHALL got "
            f"{reply}; the follower {'named' if 'user default' in follower.said() else 'never named'} that user",
        )


judge(check)
