"""A cluster without TLS is protected as Redis usually is, by a password for the user `default`. Its backup is restored
into a new cluster by the runbook's steps. The restore says nothing about any user, and the new cluster lets a
stranger read and flush everything.

Promise (N28; docs/operate/backup.md): "The command names each user that it leaves alone or cannot add." The runbook
has the operator go by those lines.

Cause: `give_to` (shell/cli/src/backup/settings.rs) passes over the caller's own user in silence, and in a new open
cluster the caller is always `default`. In standby_stays_open it is the test for `nopass` that does so.
The control logs in to the new cluster as another admin, and is then warned."""

import os

from rig import CONTROL, PORT, Cluster, SetUpFailed, failed, judge, require


def check():
    with Cluster(size=1, shards=2) as old, Cluster(size=1, shards=2, port=PORT + 20) as new:
        old.client().insist("SET", "wallet", 100)
        old.client()("ACL", "SETUSER", "default", ">secret")
        os.environ["TALLYPORT_PASSWORD"] = "secret"
        done = old.command("backup", "--to", old.root / "backup", "--user", "default")
        if done.returncode or not failed(old.client()("GET", "wallet")):
            raise SetUpFailed(done.stdout)
        if CONTROL:
            new.client().insist("ACL", "SETUSER", "admin", "on", ">secret", "~*", "+@all")
        else:
            del os.environ["TALLYPORT_PASSWORD"]

        said = new.command("restore", "--from", old.root / "backup").stdout.strip()
        replies = new.client().pipeline([("GET", "wallet"), ("FLUSHALL",)])
        seen = f"a stranger's GET and FLUSHALL get {replies}, and restore said only: {said}"
        require("user default" in said or all(map(failed, replies)), seen)


judge(check)
