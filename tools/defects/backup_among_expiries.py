"""One client makes leaderboards of 1,100 fields that expire after a second, twenty times a second.
Nothing fails, and the cluster is nearly idle. A backup must finish, and SNAPSHOT BEGIN must succeed
(docs/operate/backup.md).
Deleting a large hash cannot be undone, so it loses any pin that is being made on its shard. A client's
deletion waits for those pins, but the sweep of expired keys did not (core/shard/src/keyspace/expiry.rs).
The control's hashes are not large."""

import itertools
import threading
import time

from backups import Backup
from rig import CONTROL, Cluster, brief, judge, require

FIELDS, SECONDS = 1000 if CONTROL else 1100, 70


def check():
    with Cluster() as cluster:
        cluster.settle()
        stop = threading.Event()

        def build():
            client, scores = cluster.client(), [it for n in range(FIELDS) for it in (f"p{n}", n)]
            for key in (f"{{boards}}{n}" for n in itertools.count()):
                if stop.wait(0.05):
                    return
                client.block([("HSET", key, *scores), ("PEXPIRE", key, 1000)])

        threading.Thread(target=build, daemon=True).start()
        time.sleep(2)
        begun = [brief(cluster.client()("SNAPSHOT", "BEGIN")) for _ in range(5)].count("'OK'")
        backup, deadline = Backup(cluster), time.monotonic() + SECONDS
        while not backup.has_ended() and time.monotonic() < deadline:
            time.sleep(0.2)
        stop.set()
        state = backup.last_words()[:120] if backup.has_ended() else f"still running after {SECONDS} s"
        require(
            backup.process.poll() == 0 and begun >= 3,
            f"the backup: {state}; {begun} of 5 snapshots began",
        )


judge(check)
