"""A client holds a snapshot of an empty cluster, and an admin restores a backup into that cluster. The
restore must finish, or else say that a snapshot is in its way (docs/operate/backup.md, "Restoring", refuses only
a cluster that has a key or an outcome). It says nothing for a minute, and then fails with UNKNOWN.
A shard answers an inspection only if it is idle, and otherwise drops it
(core/shard/src/backup/restore.rs:211). The control ends the snapshot first. The cluster has one node,
so that no change of leader can end the snapshot by chance."""

from rig import CONTROL, PORT, Cluster, judge, require


def check():
    with Cluster(size=1, memory_mib=256) as old, Cluster(size=1, memory_mib=256, port=PORT + 20) as new:
        old.client().insist("SET", "wallet:{ann}", 100)
        done = old.command("backup", "--to", old.root / "backup")
        require(done.returncode == 0, f"the backup failed: {done.stdout.strip()}")
        auditor = new.client()
        auditor.insist("SNAPSHOT", "BEGIN")
        if CONTROL:
            auditor.insist("SNAPSHOT", "END")
        done = new.command("restore", "--from", old.root / "backup", timeout=20)
        if done.returncode:
            require("snapshot" in done.stdout.lower(), f"the restore did not finish: {done.stdout.strip()}")
        else:
            require(new.client().insist("GET", "wallet:{ann}") == b"100", "the restored key is wrong")


judge(check)
