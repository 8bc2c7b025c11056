"""A node of a standby is down while the standby moves on to a newer backup, by the manual's steps. The other two nodes of one of its
shards are then lost, and `recover` rebuilds that shard from it. The two backups together have all that it lacks, so following each
in turn must let the standby be promoted, with every payment (journal/bugs/backups/moved-standby-cannot-catch-up.md).

The control leaves the earlier backup running."""

import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require
from standbys import Follower, set_up

PLAYERS = [f"wallet:{{{number}}}" for number in range(100)]


def check() -> None:
    with Cluster(size=1, shards=2, memory_mib=256) as first, Cluster(size=7, shards=14, memory_mib=256, port=PORT + 20) as standby:

        def pay_everybody(name: str) -> None:
            first.client().insist("TXN", name, *[word for wallet in PLAYERS for word in ("ADD", wallet, 1)])
            paid = time.time() * 1000 + 500

            def lag() -> str | None:
                at = standby.status().get("restoring")
                return None if isinstance(at, dict) and at["standby_as_of"] > paid else f"it is at {at}"

            set_up(40, lag, "following")

        older = Backup(first, "--follow").await_snapshot()
        standby.settle()
        survivor, *lost = next(it for it in (sorted(standby.locate(key)[2]) for key in PLAYERS) if 0 not in it)
        Follower(standby, older.folder).await_following()
        pay_everybody("first")
        standby.stop(survivor)
        pay_everybody("second")
        newer = Backup(first, "--follow", folder="newer").await_snapshot()
        pay_everybody("third")
        follower = Follower(standby, newer.folder).await_following()
        if not CONTROL:
            older.process.terminate()
            older.process.wait()
        pay_everybody("fourth")
        follower.process.kill()

        standby.stop(*lost)
        standby.start(survivor)
        time.sleep(3)
        done = standby.command("recover", "--lost", ",".join(map(standby.address, lost)), "--accept-data-loss", timeout=60)
        if done.returncode:
            raise SetUpFailed(done.stdout)

        said = []
        for backup, seconds in (older, 22), (newer, 5):
            follower = Follower(standby, backup.folder)
            time.sleep(seconds)
            said.append(follower.last_words()[:90])
        require(not standby.command("promote", "--now", timeout=20).returncode, f"promote refuses, and the followers said {said}")
        wallets = set(standby.client().insist("MGET", *PLAYERS))
        require(wallets == {b"4"}, f"four payments have left the wallets with {wallets}")


judge(check)
