"""Sixty-four callers overwrite their own keys with values of 100 kB, so the shard holds only 6 MB. It is told to split. There
is no fault, and the split must end while the load goes on (P167: a shard that is too large or too busy is split,
and a bulk load is what makes it so).

The cause: the cut needs a moment at which the child lacks at most `MAX_LAG_AT_CUT`, which is 1 MiB
(core/shard/src/split/copy.rs). That counts every write that is uncommitted, on its way or not yet in the child's engine,
and nothing slows the parent's writers to let it drain, as `closing` does for intents. Every later split waits too.

In the control the values have 1 kB.
"""

import os
import threading
import time

from rig import CONTROL, Cluster, at_once, judge, require

PATIENCE = 25


def check() -> None:
    with Cluster(size=3, shards=3, memory_mib=512) as cluster:
        cluster.settle()
        value, over, written = os.urandom(1000 if CONTROL else 100_000), threading.Event(), []

        def write(n):
            client = cluster.client(n % 3)
            while not over.is_set():
                # The slot of {a} is 15,495, in the upper half of the last shard.
                written.append(client("SET", f"{{a}}{n}", os.urandom(8) + value) == "OK")

        load = threading.Thread(target=at_once, args=(write, range(64)))
        load.start()
        try:
            time.sleep(1)
            done = cluster.command("split", "--key", "{a}", timeout=PATIENCE)
            waits = [line for line in cluster.command("status").stdout.splitlines() if "split" in line]
        finally:
            over.set()
            load.join()
        began = time.monotonic()
        while cluster.status().get("splitting") and time.monotonic() - began < 20:
            time.sleep(0.1)
        require(
            done.returncode == 0,
            f"a shard of 6 MB has not split in {PATIENCE} s, in which {sum(written)} of {len(written)} writes succeeded: "
            f"{waits}; it ended {time.monotonic() - began:.1f} s after the load",
        )


if __name__ == "__main__":
    judge(check)
