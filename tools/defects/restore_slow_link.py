"""Peer links carry 0.8 Mbit/s, so a batch of a restore takes five seconds to reach another node. A backup of
1 MB in small values must be restored within two minutes.

Every try sent the whole batch again, and ended before a majority had it (shell/cli/src/backup/restore.rs).
The control has fast links."""

import os

import slow_link
from rig import CONTROL, PORT, Cluster, judge, require

FAST = 1e9


def check():
    slow_link.BYTES_PER_SECOND = FAST
    with Cluster(size=1, shards=1, port=PORT + 35) as source, slow_link.SlowLinks(shards=1) as target:
        values, writer = {f"key{n}": os.urandom(2000) for n in range(500)}, source.client()
        for pair in values.items():
            writer.insist("SET", *pair)
        done = source.command("backup", "--to", source.root / "backup")
        require(done.returncode == 0, f"the backup said {done.stdout!r}")
        target.settle()
        slow_link.BYTES_PER_SECOND = FAST if CONTROL else 100e3
        done = target.command("restore", "--from", source.root / "backup", timeout=120)
        require(done.returncode == 0, f"the restore said {done.stdout[-300:]!r}")
        slow_link.BYTES_PER_SECOND, reader = FAST, target.client()
        require(all(reader.insist("GET", key) == value for key, value in values.items()), "a value differs")


judge(check)
