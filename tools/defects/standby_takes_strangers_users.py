"""A standby follows a backup, whose directory is then overwritten with a later backup of another cluster, as by a copy to the
wrong place. `restore --follow` refuses that backup, but has given the standby its users first, and they can log in after the
promotion. The control leaves the directory alone.

What must hold (docs/operate/standby.md): "The command refuses a backup that would leave a gap, or that is of another cluster".

The cause: `Follower::run` in shell/cli/src/backup/follow.rs gives a refreshed manifest's settings before it stages a round,
and only staging calls `first_segment`."""

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, failed, judge, require
from standbys import Follower, set_up


def back_up(cluster):
    backup = Backup(cluster)
    if backup.process.wait(60):
        raise SetUpFailed(f"the backup ended with: {backup.last_words()}")
    return backup.folder


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby, Cluster(1, 2, 512, PORT + 40) as other:
        source = standby.root / "source"
        source.symlink_to(back_up(first))
        follower = Follower(standby, source).await_following()
        other.client().insist("ACL", "SETUSER", "stranger", "on", ">a-long-password", "~*", "+@all")
        if not CONTROL:
            (standby.root / "next").symlink_to(back_up(other))
            (standby.root / "next").replace(source)
            set_up(30, lambda: not follower.has_ended() and follower.last_words(), "the refusal")
        if (done := standby.command("promote", "--now")).returncode:
            raise SetUpFailed(f"promote said: {done.stdout.strip()}")
        users = standby.client().insist("ACL", "USERS")
        require(not failed(users) and b"stranger" not in users, f"the standby has {users}, after: {follower.last_words()}")


judge(check)
