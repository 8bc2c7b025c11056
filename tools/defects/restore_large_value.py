"""Peer links carry 0.8 Mbit/s, so a value of 1 MB takes ten seconds to reach another node. A backup that has
one must be restored within two minutes.

A restore never divides an entry, and every try logs it again and ends before a majority has that copy
(shell/cli/src/backup/restore.rs). The control has fast links."""

import os

import slow_link
from rig import CONTROL, PORT, Cluster, judge, require

FAST = 1e9


def check():
    slow_link.BYTES_PER_SECOND = FAST
    with Cluster(size=1, shards=1, port=PORT + 35) as source, slow_link.SlowLinks(shards=1) as target:
        value = os.urandom(1_000_000)
        source.client().insist("SET", "key", value)
        done = source.command("backup", "--to", source.root / "backup")
        require(done.returncode == 0, f"the backup said {done.stdout!r}")
        target.settle()
        slow_link.BYTES_PER_SECOND = FAST if CONTROL else 100e3
        done = target.command("restore", "--from", source.root / "backup", timeout=120)
        require(done.returncode == 0, f"the restore said {done.stdout[-300:]!r}")
        slow_link.BYTES_PER_SECOND = FAST
        require(target.client().insist("GET", "key") == value, "the value differs")


judge(check)
