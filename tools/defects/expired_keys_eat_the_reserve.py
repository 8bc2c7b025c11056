"""History is on, and three small disks fill. Then 300,000 sessions reach the end of their lifetimes, while no client writes.
Each expiry leaves a record. Reads and deletes must still be served, and disabling history must be accepted (P77;
journal/bugs/storage/expired-keys-eat-the-reserve.md). The control leaves history off."""

import os
import time

from full_disks_refuse_deletes import SmallDisks
from rig import CONTROL, SetUpFailed, brief, eventually, failed, judge, unshare


def check():
    unshare("--mount", "mount")
    with SmallDisks(shards=3, memory_mib=256) as cluster:
        client, end = cluster.client(), int(time.time()) + 70
        for _ in range(600):
            client.pipeline([("SET", f"session:{os.urandom(32).hex()}", 1, "EXAT", end + n % 20) for n in range(500)])
        if not CONTROL:
            client.insist("HISTORY", "ENABLE", 86400)
        cluster.fill()
        if time.time() > end:
            raise SetUpFailed("the disks filled too late")
        while time.time() < end:
            client("SET", os.urandom(8).hex(), os.urandom(100_000))
            time.sleep(0.05)
        before = cluster.free_kib()
        time.sleep(60)

        def refusals():
            commands = ("GET", "filler:99"), ("DEL", *[f"filler:{n}" for n in range(20)]), ("HISTORY", "DISABLE")
            return ", ".join(f"{it[0]} gets {brief(reply)}" for it in commands if failed(reply := client(*it)))

        eventually(30, refusals, f"expiries took the full disks from {before} to {cluster.free_kib()} KiB free")


judge(check)
