"""Both operators let strangers use the same 17 key patterns and the channel `chat`. The first cluster also allows one more
channel, and the standby one more pattern. After a clean switch-over, strangers must still have what both allowed. They
have lost the last patterns, and every channel.

Promise (docs/operate/standby.md): strangers get "what both your rules and the first cluster's allow". Only patterns that
merely overlap are excused.

Cause: `common_rules` (shell/cli/src/backup/strangers.rs) writes each `~x` as `%R~x %W~x`, and then cuts the list to
MAX_PATTERNS, which is 32, so only 15 patterns fit. The control has 14."""

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, failed, judge, require
from standbys import Follower, switch_over

KINDS = [f"kind{n}" for n in range(14 if CONTROL else 17)]
WORK = [("INCR", f"{kind}:ann") for kind in KINDS] + [("PUBLISH", "chat", "hello")]


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby:
        (first.root / "password").write_text("sesame")
        login = ("--user", "admin", "--password-file", first.root / "password")
        for admin, more in (first.client(), "&news"), (standby.client(), "~probe:*"):
            admin.insist("ACL", "SETUSER", "admin", "on", ">sesame", "~*", "+@all")
            admin.insist("AUTH", "admin", "sesame")
            admin.insist("ACL", "SETUSER", "default", "-@admin", "resetkeys", *[f"~{it}:*" for it in KINDS], "&chat", more)
        backup = Backup(first, "--follow", *login).await_snapshot()
        Follower(standby, backup.folder, *login).await_following()
        switch_over(backup, standby, *login)
        old, new = [[(*it[:2], reply.code) for it in WORK if failed(reply := cluster.client()(*it))] for cluster in (first, standby)]
        if old:
            raise SetUpFailed(f"the first cluster refuses {old}")
        require(not new, f"both clusters' rules allowed these, but the promoted standby refuses them: {new}")


judge(check)
