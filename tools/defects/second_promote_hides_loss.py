"""A node of a standby misses a payment and the promotion. The other two nodes of shard 0 are then lost, and `recover` takes that
shard and some others back to before the payment. `promote` is run, as the manual says, and dies at its first line of output, as it
does when its ssh session has gone. It is run again, and opens the other shards. The payment is now served half applied, so that run
must name the shards that it has opened short.

docs/operate/standby.md: "If it is interrupted, run it again", "opens the shard with what it has and prints how far back it went",
and P174. It prints only "promoted, with all that was acknowledged by T", which is what it says of a whole checkpoint.

The cause, now fixed: promote.rs takes the promotion's checkpoint from the first open shard, which may be one that an earlier
run opened short. It also warns only after a shard has opened, and never of a shard that is open already.

The control does not interrupt `promote`."""

import os
import subprocess
import time

from backups import Backup
from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, judge, require
from standbys import Follower, switch_over

PLAYERS = [f"wallet:{{{number}}}" for number in range(100)]


def check() -> None:
    with Cluster(size=1, shards=2, memory_mib=256) as first, Cluster(size=7, shards=14, memory_mib=256, port=PORT + 20) as standby:
        first.client().insist("MSET", *[word for wallet in PLAYERS for word in (wallet, 0)])
        backup = Backup(first, "--follow").await_snapshot()
        standby.settle()
        homes = {wallet: standby.locate(wallet) for wallet in PLAYERS}
        # The follower and `switch_over` use node 0, so it is not the one that is down.
        *lost, survivor = next(sorted(nodes) for shard, _, nodes in homes.values() if shard == 0)
        via = next(node for node in range(7) if node not in (survivor, *lost))
        Follower(standby, backup.folder).await_following()
        time.sleep(2)
        standby.stop(survivor)
        time.sleep(2)
        first.client().insist("TXN", "payment", *[word for wallet in PLAYERS for word in ("ADD", wallet, 1)])
        switch_over(backup, standby)

        standby.stop(*lost)
        standby.start(survivor)
        time.sleep(3)
        done = standby.command("recover", "--lost", ",".join(map(standby.address, lost)), "--accept-data-loss", via=via)
        if done.returncode:
            raise SetUpFailed(done.stdout)

        if not CONTROL:
            reader, writer = os.pipe()
            os.close(reader)
            subprocess.run([BINARY, "promote", "--host", standby.address(via)], stdout=writer, stderr=writer, timeout=20)
        said = standby.command("promote", via=via, timeout=20).stdout.strip()
        wallets = standby.client(via).insist("MGET", *PLAYERS)
        short = sorted({homes[wallet][0] for wallet, coins in zip(PLAYERS, wallets, strict=False) if coins != b"1"})
        if not short:
            raise SetUpFailed("no shard went back")
        unnamed = [shard for shard in short if f"shard {shard} " not in said]
        require(not unnamed, f"shards {unnamed} serve without their part of a payment that the rest have, and promote said {said!r}")


judge(check)
