"""Clients keep sending an empty cluster of three nodes writes that change nothing, reads, scans and snapshots, while
an admin restores a backup into it. The restore must finish, and no client may see a part of the backup.

A shard answered an inspection or a claim only if it was idle (core/shard/src/backup/restore.rs). The control has
no such clients."""

import threading

from rig import CONTROL, PORT, Cluster, at_once, failed, judge, require


def check():
    with Cluster(size=1, memory_mib=256) as old, Cluster(shards=6, memory_mib=256, port=PORT + 20) as new:
        keys = [f"wallet:{n}" for n in range(50)]
        old.client().insist("MSET", *[word for key in keys for word in (key, 100)])
        done = old.command("backup", "--to", old.root / "backup")
        require(done.returncode == 0, f"the backup failed: {done.stdout.strip()}")
        new.client().insist("HISTORY", "ENABLE", 3600)
        ended, results, seen = threading.Event(), [], set()

        def work(number):
            if number == 0:
                ended.wait(1)
                results.append(new.command("restore", "--from", old.root / "backup", timeout=20))
                return ended.set()
            client = new.client(number % 3, 20)
            while not ended.is_set():
                if number <= 6:
                    reply = client.block([*(("GET", key) for key in keys), ("DEL", f"missing:{number}")])[:50]
                elif number == 7:
                    reply = not failed(client("SNAPSHOT", "BEGIN")) and client("MGET", *keys)
                    client("SNAPSHOT", "END")
                else:
                    reply = client("SCAN", 0) and client("CHANGES", "NOW") and None
                if isinstance(reply, list):
                    seen.add(len(set(reply)))

        at_once(work, range(1 if CONTROL else 9))
        require(results[0].returncode == 0, f"the restore did not finish: {results[0].stdout.strip()}")
        require(seen <= {1}, "a client saw a part of the backup")
        require(new.client().insist("MGET", *keys) == [b"100"] * 50, "the restored keys are wrong")


judge(check)
