"""As in backup_among_expiries.py, leaderboards of 1,100 fields expire twenty times a second. But players
also look at the boards, until each is gone. Nothing fails. A backup must finish, and SNAPSHOT BEGIN must
succeed (docs/operate/backup.md).
The sweep of expired keys waits for the pins being made, but a request that meets an overdue key deleted it at
once (core/shard/src/keyspace/expiry.rs), which cannot be undone and lost those pins. The control has no reader."""

import itertools
import threading
import time

from backups import Backup
from rig import CONTROL, Cluster, brief, judge, require

FIELDS, SECONDS = 1100, 70


def check():
    with Cluster() as cluster:
        cluster.settle()
        stop, boards = threading.Event(), []

        def build():
            client, scores = cluster.client(), [it for n in range(FIELDS) for it in (f"p{n}", n)]
            for key in (f"{{boards}}{n}" for n in itertools.count()):
                if stop.wait(0.05):
                    return
                client.block([("HSET", key, *scores), ("PEXPIRE", key, 1000)])
                boards.append(key)

        def look():
            client = cluster.client()
            while not stop.wait(0.02):
                client.pipeline([("HGET", key, "p1") for key in boards[-30:]])

        for work in [build] if CONTROL else [build, look]:
            threading.Thread(target=work, daemon=True).start()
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
