"""A standby loses all three nodes of a shard, and the operator runs `recover`. Nobody promotes it, and `status` still
says that it serves nobody. But that shard now answers reads with nothing, and runs an ID that has already committed
on the first cluster. Those writes are confirmed and then lost, since this standby can never be promoted.
The listing does say to keep clients away, as it does for any cluster.

Promise (P174; docs/operate/standby.md): "Until it is promoted, a standby serves no reads or writes."

Cause: only a row in each shard's own log says that it stands by (core/shard/src/backup/restore.rs), so a shard that
restarts empty is open. `recover` must therefore refuse.
The control loses only two of the three nodes."""

import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, failed, judge, require
from standbys import Follower


def check(losses, survivor_misses_claim=False):
    with Cluster(size=1, shards=2) as first, Cluster(size=7, shards=14, memory_mib=512, port=PORT + 20) as standby:
        reward = "TXN", "{ann}reward", "ADD", "wallet:{ann}", 100
        first.client().insist(*reward)
        backup = Backup(first, "--follow").await_snapshot()
        standby.settle()
        holders = sorted(standby.locate("{ann}")[2])
        if survivor_misses_claim:
            standby.stop(holders[2])
        Follower(standby, backup.folder).await_following()

        via, lost = min(set(range(7)) - set(holders)), holders[:losses]
        standby.stop(*lost)
        if survivor_misses_claim:
            standby.start(holders[2])
        time.sleep(3)
        done = standby.command("recover", "--lost", ",".join(map(standby.address, lost)), "--accept-data-loss", via=via)
        if done.returncode and not (losses == 3 and "is a standby" in done.stdout):
            raise SetUpFailed(done.stdout)
        time.sleep(3)
        replies = [standby.client(via)(*command) for command in (("GET", "wallet:{ann}"), reward)]
        said = standby.command("status", via=via).stdout.splitlines()[1]
        require(all(map(failed, replies)), f"a wallet of 100 and a resend get {replies}, and status says: {said}")


if __name__ == "__main__":
    judge(lambda: check(losses=2 if CONTROL else 3))
