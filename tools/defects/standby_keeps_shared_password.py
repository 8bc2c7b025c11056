"""Both clusters get `default`'s password from one line of rules with its hash, as ACL LIST shows it. It leaks, and in one edit
the first cluster drops it and lets strangers read prices, and nothing else. On the standby the leaked password kept an
admin's rights, also after the promotion.

Promise (docs/operate/standby.md): "If the first cluster switches off, narrows or lacks the user `default`, so does the standby".

Cause: the arm `(true, false) if in_force == chosen` of `rules_for_default` (shell/cli/src/backup/strangers.rs) took the
rules for the operator's alone, though the backup had them too. The control types the same password on each cluster, so
that the salts differ."""

import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, failed, judge, require
from standbys import Follower, switch_over


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby:
        (first.root / "password").write_text("sesame")
        login = ("--user", "admin", "--password-file", first.root / "password")
        east, west = first.client(), standby.client()
        for admin in east, west:
            admin.insist("ACL", "SETUSER", "admin", "on", ">sesame", "~*", "+@all")
            admin.insist("AUTH", "admin", "sesame")
            admin.insist("ACL", "SETUSER", "default", ">leaked")
        if not CONTROL:
            line = next(it for it in east.insist("ACL", "LIST") if it.startswith(b"user default "))
            west.insist("ACL", "SETUSER", "default", "reset", *line.split()[2:])
        east.insist("SET", "wallet", 100)
        backup = Backup(first, "--follow", *login).await_snapshot()
        Follower(standby, backup.folder, *login).await_following()
        time.sleep(4)
        east.insist("ACL", "SETUSER", "default", "reset", "on", "nopass", "~price:*", "+@read")
        switch_over(backup, standby, *login)

        holder = standby.client()
        replies = [holder(*it.split()) for it in ("AUTH leaked", "DECRBY wallet 100", "ACL SETUSER extra on >x ~* +@all")]
        require(all(map(failed, replies[1:])), f"with the revoked password, AUTH, DECRBY and ACL SETUSER got {replies}")


judge(check)
