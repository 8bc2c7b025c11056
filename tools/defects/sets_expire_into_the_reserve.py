"""History is off, and three small disks fill, half with sets of 100 item IDs that all expire in the same second. Nobody writes.
Reads and deletes must still be served, and the space must come back (P77; journal/bugs/storage/deletes-eat-the-reserve.md).

Cause: a key that frees over 1 KiB was exempt from the sweep's pace (core/shard/src/limits/full_disk.rs:100), but the expiry of a
set logs as much as it will free. In the control the same bytes are strings. SHARDS gives other numbers of shards."""

import os
import time

from full_disks_refuse_deletes import SmallDisks
from rig import CONTROL, SetUpFailed, brief, eventually, failed, judge, unshare


def write(n: int, end: int) -> list[tuple[object, ...]]:
    items = [os.urandom(18).hex() for _ in range(100)]
    return [
        ("SET", f"bag:{n}", ",".join(items)) if CONTROL else ("SADD", f"bag:{n}", *items),
        ("EXPIREAT", f"bag:{n}", end),
    ]


def check() -> None:
    unshare("--mount", "mount")
    with SmallDisks(shards=int(os.environ.get("SHARDS", "12")), memory_mib=256) as cluster:
        client, end = cluster.client(), int(time.time()) + 48
        for first in range(0, 20_000, 50):
            client.pipeline([command for n in range(first, first + 50) for command in write(n, end)])
        cluster.fill()
        if time.time() > end:
            raise SetUpFailed("the disks filled too late")
        while time.time() < end:
            client("SET", os.urandom(8).hex(), os.urandom(100_000))
            time.sleep(0.05)
        before = cluster.free_kib()
        time.sleep(15)

        def complaint() -> str:
            commands = ("GET", "filler:99"), ("DEL", "filler:0"), ("SET", "wallet", 1), ("DBSIZE",)
            seen = [f"{it[0]} gets {brief(reply)}" for it in commands if failed(reply := client(*it))]
            if min(cluster.free_kib()) < 50 << 10:
                seen.append(f"{cluster.free_kib()} KiB are free")
            return ", ".join(seen)

        eventually(60, complaint, f"after sets expired on disks with {before} KiB free")


judge(check)
