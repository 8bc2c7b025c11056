"""A node is down while an admin is deleted through another, which answers OK. The other two nodes then
go down, and the first comes back. The deleted admin runs `tallyport recover` there. That must be
refused. The node cannot tell this from the loss of both others before any deletion, so it asks for
its recovery key, and with that an admin must be able to recover (journal/bugs/access/deleted-admin-recovers.md)."""

import time

from rig import CONTROL, eventually, failed, judge, require
from secure import SecureCluster

LEAVER = ("leaver", "s3cret")


def check():
    with SecureCluster() as cluster:
        admin = cluster.client()
        admin.insist("ACL", "SETUSER", LEAVER[0], "on", f">{LEAVER[1]}", "~*", "+@all")
        cluster.settle()
        if not CONTROL:
            cluster.stop(2)
        admin.insist("ACL", "DELUSER", LEAVER[0])
        time.sleep(1)
        cluster.stop(*cluster.processes)
        cluster.start(2)
        eventually(20, lambda: failed(cluster.client(2)("PING")) and "no reply", "starting")

        password = cluster.root / "leaver.password"
        password.write_text(LEAVER[1])
        login = ("--user", LEAVER[0], "--password-file", password)
        lost = f"{cluster.address(0)},{cluster.address(1)}"
        done = cluster.command("recover", "--lost", lost, "--accept-data-loss", *login, via=2)
        require(done.returncode != 0, "a deleted admin has declared two nodes lost, and is an admin again")

        recover, key = ("recover", "--lost", lost, "--accept-data-loss"), cluster.dir(2) / "RECOVERY_KEY"
        done = cluster.command(*recover, "--key-file", password, via=2)
        require("not this node's recovery key" in done.stdout, f"with a wrong key, it says {done.stdout[-200:]!r}")
        require(key.stat().st_mode & 0o077 == 0, "anyone on the machine can read the key")
        done = cluster.command(*recover, "--key-file", key, via=2)
        require(done.returncode == 0, f"with the key, an admin got {done.stdout.strip()[-200:]!r}")


judge(check)
