"""The first cluster is lost, and the last segment of its backup is damaged. `restore --follow` runs under one supervisor, which
restarts it after a second. Each run takes the standby over, fails on the segment and exits, having brought nothing. `promote` must
give up on it, and open the standby at the checkpoint that it has.

docs/operate/standby.md: "run `restore --follow` under a supervisor", "`promote` needs only the standby", and "It waits for as long
as that command gets on".

`await_follower` (shell/cli/src/backup/promote.rs) takes any change of a shard's state for getting on, a new epoch included, and only
counts end the wait. A follower that is replaced before its first count thus holds it for ever. In the control the segment is whole."""

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require
from standbys import Follower, pay_everybody
from supervisors import supervised


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby:
        backup = Backup(first, "--follow").await_snapshot()
        follower = Follower(standby, backup.folder).await_following()
        pay_everybody(first, standby, 0, "wages")
        follower.process.kill()
        earlier = set(backup.folder.rglob("*"))
        first.client().insist("SET", "late", 1)
        backup.process.terminate()
        backup.process.wait(30)
        segments = [it for it in set(backup.folder.rglob("*")) - earlier if it.is_file() and "changes" in str(it)]
        if not segments:
            raise SetUpFailed("the backup wrote no segment")
        for path in [] if CONTROL else segments:
            data = bytearray(path.read_bytes())
            data[len(data) // 2] ^= 1
            path.write_bytes(data)
        with supervised(standby, backup.folder, 1, restart_delay=1, start_interval=2):
            done = standby.command("promote", timeout=40)
        require(done.returncode == 0, f"promote: {done.stdout.strip()[-200:]}")


judge(check)
