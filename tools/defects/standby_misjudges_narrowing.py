"""Both clusters are set up by the same steps, which narrow `default`. While the standby follows, the first cluster changes it.
By default it takes away strangers' writes and narrows their channels from `&news:*` to `&news:eu`. That gives nothing new, yet
the standby takes none of it, and after the promotion a stranger can write. VARIANT=glob narrows `~wallet:{*}` to
`~wallet:{ann}` instead. VARIANT=freeze takes writes away for some seconds and gives them back: the standby takes only the first
change, and after the promotion refuses writes that both operators' rules allow. The control leaves the standby's `default`
to the follower.

Promise (docs/operate/standby.md): "If the first cluster switches off, narrows or lacks the user `default`, so does the standby".

Cause: `covers` (shell/cli/src/backup/settings.rs) knows only a key pattern's final `*`, and `&*`; one grant that it cannot place
makes `plan` drop the whole change. And `Step::Narrow` forgets what the standby's operator had allowed."""

import os
import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, failed, judge, require
from standbys import Follower, switch_over

EDITS = {
    "channel": ["-@write resetchannels &news:eu"],
    "glob": ["-@write resetkeys ~wallet:{ann}"],
    "freeze": ["-@write", "+@write"],
}[os.environ.get("VARIANT", "channel")]


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby:
        (first.root / "password").write_text("sesame")
        login = ("--user", "admin", "--password-file", first.root / "password")
        east, west = first.client(), standby.client()
        for admin in east, west:
            admin.insist("ACL", "SETUSER", "admin", "on", ">sesame", "~*", "+@all")
            admin.insist("AUTH", "admin", "sesame")
            if admin is east or not CONTROL:
                admin.insist("ACL", "SETUSER", "default", "-@admin", "resetkeys", "~wallet:{*}", "&news:*")
        east.insist("SET", "wallet:{ann}", 100)
        backup = Backup(first, "--follow", *login).await_snapshot()
        Follower(standby, backup.folder, *login).await_following()
        for edit in EDITS:
            time.sleep(4)
            east.insist("ACL", "SETUSER", "default", *edit.split())
        switch_over(backup, standby, *login)

        rules = [it for admin in (east, west) for it in admin.insist("ACL", "LIST") if it.startswith(b"user default")]
        old, new = [it.client()("DECRBY", "wallet:{ann}", 100) for it in (first, standby)]
        require(failed(old) == failed(new), f"the first cluster and the standby have {rules}; a stranger's DECRBY got {old!s:.6} and {new!s:.6}")


judge(check)
