"""`restore --follow` is killed while the standby's shard reads its keys back, and is run again at once. It must go on, although the
shard finishes by itself meanwhile (journal/bugs/backups/follower-rerun-refused.md).

The control lets the shard finish first."""

import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, judge, require
from standbys import Follower


def wait_until(condition):
    began = time.monotonic()
    while not condition() and time.monotonic() < began + 20:
        time.sleep(0.003)
    return time.monotonic() - began


def fill(standby, backup):
    """The users are given just before the shards are told to finish."""
    follower, asker = Follower(standby, backup.folder), standby.client()
    wait_until(lambda: b"shop" in asker.insist("ACL", "USERS"))
    return follower


def check():
    with Cluster(1, 2, 1024) as first:
        client = first.client()
        client.insist("ACL", "SETUSER", "shop", "on", ">sesame")
        for batch in range(200):
            client.insist("MSET", *[word for n in range(1000) for word in (f"{batch}:{n}", "v" * 200)])
        backup = Backup(first, "--follow").await_snapshot()
        with Cluster(1, 1, 1024, PORT + 20) as standby:
            follower = fill(standby, backup)
            finishing = wait_until(lambda: "into 1 shards" in follower.said())
        for share in 0.9, 0.8, 0.7, 0.6, 0.5, 0.95, 0.85, 0.75, 0.4, 0.3:
            with Cluster(1, 1, 1024, PORT + 20) as standby:
                killed = fill(standby, backup)
                time.sleep(finishing * share)
                killed.process.kill()
                time.sleep(2 if CONTROL else 0)
                again = Follower(standby, backup.folder)
                wait_until(lambda again=again: "following" in again.said() or again.has_ended())
                require(not again.has_ended(), f"the second run exited with {again.process.returncode}: {again.last_words()}")


judge(check)
