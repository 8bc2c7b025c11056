"""A node of a standby is down while the standby is promoted. The other two nodes of one of its shards are then lost, and `recover`
rebuilds that shard from it. Every key must be served once `promote` has been run again (P79 and P80;
journal/bugs/backups/promoted-shard-stands-by.md).

The control keeps that node running."""

import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, brief, eventually, failed, judge, require
from standbys import Follower, switch_over

PLAYERS = [f"wallet:{{{number}}}" for number in range(100)]


def check() -> None:
    with Cluster(size=1, shards=2, memory_mib=256) as first, Cluster(size=7, shards=14, memory_mib=256, port=PORT + 20) as standby:
        first.client().insist("MSET", *[word for wallet in PLAYERS for word in (wallet, 1)])
        backup = Backup(first, "--follow").await_snapshot()
        standby.settle()
        survivor, *lost = next(it for it in (sorted(standby.locate(key)[2]) for key in PLAYERS) if 0 not in it)
        Follower(standby, backup.folder).await_following()
        time.sleep(2)
        if not CONTROL:
            standby.stop(survivor)
        time.sleep(2)
        switch_over(backup, standby)
        standby.client().insist("MGET", *PLAYERS)

        standby.stop(*lost)
        if not CONTROL:
            standby.start(survivor)
        time.sleep(3)
        done = standby.command("recover", "--lost", ",".join(map(standby.address, lost)), "--accept-data-loss", timeout=60)
        if done.returncode:
            raise SetUpFailed(done.stdout)
        said = standby.command("promote", timeout=20).stdout.strip()
        verdict = standby.command("status").stdout.splitlines()[0]
        eventually(
            15,
            lambda: failed(reply := standby.client()("MGET", *PLAYERS)) and f"reads get {brief(reply)}",
            f"after `recover`, status says {verdict!r} and promote says {said!r}",
        )
        wallets = set(standby.client().insist("MGET", *PLAYERS))
        require(wallets == {b"1"}, f"the wallets have {wallets}")
        require(CONTROL or "a recovery took shard" in said, f"promote kept quiet about the loss: {said!r}")


judge(check)
