"""One of a standby's three nodes is down while the standby is filled. The other two are then lost, and `recover` rebuilds every
shard from it. The cluster answers clients, although nobody has promoted it.

Promise (P174; docs/operate/standby.md): "Until it is promoted, a standby serves no reads or writes."

Cause: nothing on the survivor's disk is from after the restore began. The control keeps the survivor running throughout."""

import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, failed, judge, require
from standbys import Follower


def check() -> None:
    with Cluster(size=1, shards=2) as first, Cluster(shards=2, memory_mib=256, port=PORT + 20) as standby:
        first.client().insist("SET", "wallet", 100)
        backup = Backup(first, "--follow").await_snapshot()
        standby.settle()
        if not CONTROL:
            standby.stop(2)
        Follower(standby, backup.folder).await_following()
        standby.stop(0, 1)
        if not CONTROL:
            standby.start(2)
        time.sleep(3)
        done = standby.command("recover", "--lost", f"{standby.address(0)},{standby.address(1)}", "--accept-data-loss", via=2)
        if done.returncode:
            raise SetUpFailed(done.stdout)
        time.sleep(3)
        reply = standby.client(2)("GET", "wallet")
        require(failed(reply), f"a wallet of 100 is read as {reply}")


judge(check)
