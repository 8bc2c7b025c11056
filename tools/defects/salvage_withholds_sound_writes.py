"""As salvage_drops_sound_writes, but every write whose checksum passes must be served, since each has a key of its own
and builds on no other. The control flips no bit.

Cause: nothing shows which keys the damaged entry wrote, so `salvage` only lists the entries that follow it."""

from __future__ import annotations

from rig import Cluster, judge, require
from salvaging import salvage_after_tenth_write


def check() -> None:
    with Cluster(size=1, shards=1) as cluster:
        written, _ = salvage_after_tenth_write(cluster)
        del written["key:10"]
        values = cluster.client().insist("MGET", *written)
        missing = sum(got != value for got, value in zip(values, written.values(), strict=True))
        require(not missing, f"{missing} of {len(written)} sound writes are not served")


judge(check)
