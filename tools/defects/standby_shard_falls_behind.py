"""A node of a standby is down while the standby takes some trades. The other two nodes of one of its shards are then lost, and
`recover` rebuilds that shard from it, so it lacks what the other shards have applied. `promote` must refuse that, and
`restore --follow` must bring the shard what it lacks. Both used to refuse for good. The control keeps that node running."""

import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require
from standbys import PLAYERS, Follower, pay_everybody, switch_over


def check() -> None:
    with Cluster(size=1, shards=2) as first, Cluster(size=7, shards=14, memory_mib=512, port=PORT + 20) as standby:
        backup = Backup(first, "--follow").await_snapshot()
        standby.settle()
        survivor, *lost = next(it for it in (sorted(standby.locate(key)[2]) for key in PLAYERS) if 0 not in it)
        follower = Follower(standby, backup.folder).await_following()
        pay_everybody(first, standby, 0, "first")
        if not CONTROL:
            standby.stop(survivor)
        pay_everybody(first, standby, 0, "second")
        follower.process.kill()

        standby.stop(*lost)
        if not CONTROL:
            standby.start(survivor)
        time.sleep(3)
        done = standby.command("recover", "--lost", ",".join(map(standby.address, lost)), "--accept-data-loss", timeout=120)
        if done.returncode:
            raise SetUpFailed(done.stdout)
        if not CONTROL:
            require(standby.command("promote", "--now").returncode, "a standby that has part of a trade was promoted")

        follower = Follower(standby, backup.folder)
        while not follower.has_ended() and "following" not in follower.said():
            time.sleep(0.1)
        require(not follower.has_ended(), f"the follower said {follower.last_words()!r}")
        switch_over(backup, standby)
        wallets = set(standby.client().insist("MGET", *PLAYERS))
        require(wallets == {b"2"}, f"two payments have left the wallets with {wallets}")


judge(check)
