"""History is off, three small disks fill, and 300,000 sessions expire. The application goes on looking its sessions up, and writes
nothing. Reads and deletes must still be served (P77).

Cause: core/shard/src/limits/full_disk.rs paces only the sweep. A read that meets an overdue key deletes it at once, at the same
cost in log entries and tombstones, and without history nothing limits that. In the control nobody reads the sessions."""

import os
import time

from mass_expiry_eats_the_reserve import Sessions
from rig import CONTROL, SetUpFailed, at_once, judge, unshare


def check() -> None:
    unshare("--mount", "mount")
    with Sessions(shards=3, memory_mib=256) as cluster:
        client, end = cluster.client(), int(time.time()) + 48
        batches = [[f"session:{os.urandom(32).hex()}" for _ in range(200)] for _ in range(1500)]
        for batch in batches:
            client.pipeline([("SET", key, 1, "EXAT", end) for key in batch])
        cluster.fill()
        if time.time() > end:
            raise SetUpFailed("the disks filled too late")
        while time.time() < end:
            client("SET", os.urandom(8).hex(), os.urandom(100_000))
            time.sleep(0.05)

        def look_up(node: int) -> None:
            reader = cluster.client(node)
            for batch in batches[node::3]:
                if time.time() < end + 20:
                    reader.pipeline([("GET", key) for key in batch])

        if not CONTROL:
            at_once(look_up, range(3))
        cluster.require_service_after(max(1, end + 30 - int(time.time())))


judge(check)
