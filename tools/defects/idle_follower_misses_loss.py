"""As standby_shard_falls_behind.py, but the backup ends before the recovery, and `restore --follow` runs all along. It has nothing
to send, and must still notice that some shards have gone back, so that its next run catches them up
(journal/bugs/backups/promote-trusts-stale-follower.md).

The control kills the follower after the recovery."""

import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, eventually, judge, require
from standbys import PLAYERS, Follower, pay_everybody, switch_over


def check() -> None:
    with Cluster(size=1, shards=2, memory_mib=256) as first, Cluster(size=7, shards=14, memory_mib=256, port=PORT + 20) as standby:
        backup = Backup(first, "--follow").await_snapshot()
        standby.settle()
        survivor, *lost = next(it for it in (sorted(standby.locate(key)[2]) for key in PLAYERS) if 0 not in it)
        follower = Follower(standby, backup.folder).await_following()
        pay_everybody(first, standby, 0, "first")
        standby.stop(survivor)
        pay_everybody(first, standby, 0, "second")
        backup.process.terminate()
        backup.process.wait()
        time.sleep(3)

        standby.stop(*lost)
        standby.start(survivor)
        time.sleep(3)
        done = standby.command("recover", "--lost", ",".join(map(standby.address, lost)), "--accept-data-loss", timeout=120)
        if done.returncode:
            raise SetUpFailed(done.stdout)
        if CONTROL:
            follower.process.kill()
        eventually(40, lambda: not follower.has_ended() and "the follower has not noticed the loss", "after the recovery")

        Follower(standby, backup.folder).await_following()
        switch_over(backup, standby)
        wallets = set(standby.client().insist("MGET", *PLAYERS))
        require(wallets == {b"2"}, f"two payments have left the wallets with {wallets}")


judge(check)
