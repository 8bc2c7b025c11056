"""Disks of 200 MiB are 80% used, so they are not full and take writes. History is off. 50,000 sets of 22 members expire together,
and no client writes. Reads and deletes must go on, and the space must come back (P77, N22). Instead the sweep takes the whole
reserve, compactions fail for want of space again and again, and deletes and writes are not served.

Cause: the sweep is now rationed only under `Saving::Most` (core/shard/src/txn/job/advance.rs), which begins when a disk is already
full. Until the leader hears so, every shard logs whole pages of expiries, and under `Saving::Some` a collection with under 1 KiB of names is
logged member by member. That burst is more than the reserve.

The control spreads the same lifetimes over 20 seconds. NODES, SHARDS, VOLUME_MIB, SETS and FREE give other cases."""

import os
import subprocess
import sys
import time

from flushall_eats_the_reserve import NODES, VOLUME_MIB, SmallDisks
from rig import CONTROL, Broken, SetUpFailed, at_once, brief, eventually, failed, judge, unshare

SHARDS, SETS = int(os.environ.get("SHARDS", 24)), int(os.environ.get("SETS", 250 * VOLUME_MIB))
FREE = float(os.environ.get("FREE", 0.2))


def check():
    unshare("--mount", "mount", "fallocate")
    with SmallDisks(size=NODES, shards=SHARDS, memory_mib=512) as cluster:
        cluster.client().insist("SET", "wallet", 1)
        end = int(time.time()) + 10 + SETS // 3000

        def load(first):
            client = cluster.client(first % NODES, 30)
            for at in range(50 * first, SETS, 200):
                todo = []
                for n in range(at, at + 50):
                    text = os.urandom(18 * 22).hex()
                    todo.append(("SADD", f"bag:{n}", *[text[i : i + 36] for i in range(0, len(text), 36)]))
                    todo.append(("PEXPIREAT", f"bag:{n}", 1000 * end + CONTROL * (n % 20_000)))
                while any(map(failed, client.pipeline(todo))) and time.time() < end:
                    time.sleep(0.1)

        at_once(load, range(4))
        if time.time() > end - 4:
            raise SetUpFailed("the sets were made too late")
        time.sleep(end - 3 - time.time())
        for node, free in enumerate(cluster.free()):
            junk = f"{int(free - FREE * VOLUME_MIB)}M"
            subprocess.run(["fallocate", "-l", junk, cluster.dir(node) / "junk"], check=True)
        time.sleep(2)
        if failed(cluster.client()("SET", "wallet", 2)):
            raise SetUpFailed("the disks were full before the sets expired")
        before = low = cluster.free()
        while time.time() < end + 20:
            low = list(map(min, low, cluster.free()))
            time.sleep(0.02)
        print(f"free MiB: {before}, at least {low}, now {cluster.free()}", file=sys.stderr)

        def complaint():
            commands = [("GET", "wallet"), ("DEL", *[tag + "probe" for tag in cluster.tags]), ("SET", "wallet", 3)]
            replies = at_once(lambda it: cluster.client(0, 4)(*it), commands)
            seen = ", ".join(
                f"{it[0]} gets {brief(reply)}" for it, reply in zip(commands, replies, strict=True) if failed(reply)
            )
            return seen and f"{seen}, with {cluster.free()} MiB free"

        try:
            eventually(25, complaint, f"20 s after {SETS} sets expired on disks with {before} MiB free")
        except Broken as seen:
            cluster.stop(*range(NODES))
            cluster.start(*range(NODES))
            time.sleep(15)
            raise Broken(f"{seen}. After a restart {complaint() or 'all is well'}") from None


if __name__ == "__main__":
    judge(check)
