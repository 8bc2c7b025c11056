"""A lone node's disk stalls for 3.5 seconds under long pipelines of SETs, whose keys others are reading. No shard is
lost, so the writes of a batch must all have taken effect or none: nobody may see a later one without an earlier one.
Participants took the stalled anchor for lost and dropped their parts (core/shard/src/txn/intents/loose.rs), and the anchor's
own part was then committed. It is a race, tried four times."""

import collections
import os
import random
import subprocess
import threading
import time

from rig import CONTROL, Cluster, Skipped, judge, require, unsure

CONNECTIONS, DEPTH = 8, 2000
STALLING_DISK = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int late(long call, int file) {
  while (access(getenv("STALLED"), F_OK) == 0) usleep(5000);
  return syscall(call, file);
}
int fsync(int file) { return late(SYS_fsync, file); }
int fdatasync(int file) { return late(SYS_fdatasync, file); }
"""


class StallingDisk(Cluster):
    def form(self):
        self.stalled, self.library = self.root / "stalled", self.root / "disk.so"
        try:
            line = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", self.library]
            subprocess.run(line, input=STALLING_DISK, text=True, check=True)
        except FileNotFoundError:
            raise Skipped("needs cc") from None
        super().form()

    def options(self, node):
        return {"env": {**os.environ, "LD_PRELOAD": self.library, "STALLED": self.stalled}}


def attempt(cluster):
    cluster.settle()
    stop, healed = threading.Event(), threading.Event()
    latest, in_doubt = collections.deque([["none"]], CONNECTIONS), []

    def write():
        client = cluster.client(timeout=60)
        while not stop.is_set():
            keys = [f"key{random.getrandbits(48)}" for _ in range(DEPTH)]
            latest.append(keys)
            replies = client.pipeline([("SET", key, 1) for key in keys])
            in_doubt.append([key for key, reply in zip(keys, replies) if unsure(reply)])

    def read():
        client = cluster.client(timeout=0.5)
        while not healed.wait(0.05):
            client("MGET", *random.choices(latest[random.randrange(len(latest))], k=100))

    threads = [threading.Thread(target=it) for it in [write, read] * CONNECTIONS]
    for thread in threads:
        thread.start()
    time.sleep(1)
    if not CONTROL:
        cluster.stalled.touch()
    stop.set()
    time.sleep(3.5)
    cluster.stalled.unlink(missing_ok=True)
    healed.set()
    for thread in threads:
        thread.join()
    for keys in filter(None, in_doubt):
        values = cluster.client().insist("MGET", *keys)
        gaps = sum(not value and bool(later) for value, later in zip(values, values[1:]))
        # A whole batch may be missing, and the next be there. The stall lasts for two at most.
        require(gaps <= 1, f"a stall of the disk left {gaps} gaps among {len(keys)} pipelined writes")


def check():
    with StallingDisk(size=1, memory_mib=512) as cluster:
        for _ in range(4):
            attempt(cluster)


judge(check)
