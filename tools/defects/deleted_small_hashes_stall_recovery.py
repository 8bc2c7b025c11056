"""A disk fills, and the operator frees space. In the next minute 300,000 small hashes are deleted, and then the node is
killed and started again. Every shard should serve again in a few seconds, as it does
before the change. Instead that takes many times as long.

Cause (from reading): under `Saving::Most` each hash is now a `DeleteAll`. `Folded::forget` (shell/storage/src/engine/run.rs) passes
over all of a checkpoint's outcomes and refills `recent` for each of them, so a checkpoint takes quadratic time.

The control never fills the disks."""

import os
import subprocess
import sys
import time

os.environ.setdefault("VOLUME_MIB", "2000")
os.environ.setdefault("NODES", "1")
from flushall_eats_the_reserve import NODES, VOLUME_MIB, SmallDisks
from rig import CONTROL, SetUpFailed, at_once, brief, failed, judge, require, unshare

HASHES = int(os.environ.get("HASHES", 300_000))


def key(n):
    return f"player:{n * 7919 % 1000003:07}:profile"


def check():
    unshare("--mount", "mount", "fallocate")
    with SmallDisks(size=NODES, shards=3, memory_mib=1024) as cluster:
        client = cluster.client(NODES - 1, 30)
        for at in range(0, HASHES, 500):
            fields = ("name", "x", "level", 1, "gold", 2, "guild", 3, "region", 4, "seen", 5)
            while any(map(failed, client.pipeline([("HSET", key(n), *fields) for n in range(at, at + 500)]))):
                time.sleep(0.1)
        cluster.settle()
        if not CONTROL:
            for node, free in enumerate(cluster.free()):
                junk = f"{free - VOLUME_MIB // 20}M"
                subprocess.run(["fallocate", "-l", junk, cluster.dir(node) / "junk"], check=True)
            time.sleep(2)
            if not failed(client("SET", "wallet", 1)):
                raise SetUpFailed("the disks did not fill")
            for node in range(NODES):
                (cluster.dir(node) / "junk").unlink()
        client.insist("SET", "wallet", 1)
        cluster.settle()
        for at in range(0, HASHES, 1000):
            client.insist("DEL", *map(key, range(at, at + 1000)))
        time.sleep(2)
        cluster.stop(*range(NODES))
        began = time.monotonic()
        cluster.start(*range(NODES))

        def wait(tag):
            client, last = cluster.client(0, 3), None
            while failed(reply := client("SET", tag + "probe", 1)) and time.monotonic() < began + 70:
                last = brief(reply)
                time.sleep(0.1)
            return round(time.monotonic() - began, 1), last

        waits = at_once(wait, cluster.tags)
        print(f"the shards served after {waits}", file=sys.stderr)
        require(max(it[0] for it in waits) < 6, f"after the kill the shards served only after {waits}")


if __name__ == "__main__":
    judge(check)
