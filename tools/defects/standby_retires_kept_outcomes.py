"""The first cluster keeps outcomes for a period, and its standby has taken that setting. While `restore --follow` is down,
the operator lengthens the period, in time to keep twenty outcomes. The command comes back, catches up, and the standby is
promoted by the steps after which "Nothing is then lost". It has the longer period, but those IDs answer EXPIRED there,
while the first cluster still gives their outcomes. That befalls every ID that passes the old period during the lag.

docs/operate/standby.md: "The standby opens at one checkpoint of the backup. Every transaction is in it whole, with its
outcome", and "a client may send any ID again. One that the standby has gets its first reply".

Cause: a shard that stands by raises its retention cutoff by its own clock (`ReceiptGc::tick` in
core/shard/src/txn/receipt_gc.rs), and not only to that of each checkpoint (core/shard/src/backup/standby.rs, `advance`).
Its keys, by contrast, expire only when the first cluster's do.

The control keeps `restore --follow` running."""

import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, brief, judge, require
from standbys import Follower, switch_over
from timed_ids import fresh_id


def check():
    with Cluster(1, 2, 256) as first, Cluster(3, 3, 256, PORT + 20) as standby:
        client = first.client()
        client.insist("RETENTION", 15)
        backup = Backup(first, "--follow").await_snapshot()
        follower = Follower(standby, backup.folder).await_following()
        trades = [("TXN", fresh_id(), "ADD", "wallet", 5) for _ in range(20)]
        replies = [client.insist(*trade) for trade in trades]
        time.sleep(3)
        if not CONTROL:
            follower.process.kill()
        client.insist("RETENTION", 86400)
        time.sleep(18)
        Follower(standby, backup.folder).await_following()
        if [client.insist(*trade) for trade in trades] != replies:
            raise SetUpFailed("the period was lengthened too late")
        switch_over(backup, standby)

        client = standby.client()
        period = client.insist("RETENTION")
        wrong = [it for trade, reply in zip(trades, replies, strict=False) if (it := client(*trade)) != reply]
        require(not wrong, f"with a period of {period} s, {len(wrong)} of 20 IDs of under a minute get {wrong and brief(wrong[0])}")


judge(check)
