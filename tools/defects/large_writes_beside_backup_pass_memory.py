"""A node of 256 MiB uses the bucket, under `backup --follow`. Two clients overwrite 200 values of 1 MiB, one or six to an
MSET, a few times a second. The node and its jobs must stay within --memory. With DEFECTS_CONTROL=1 there is no backup.

Promise: P41, and docs/operate/backup.md: jobs' "memory counts towards --memory".

Cause (by reading): the node itself holds a large record several times as it serves it (the response, its encoding in
on_node/child.rs and wire.rs), with the caches already at their least, and the job's process comes on top of that."""

import glob
import os
import random
import subprocess
import threading
import time
from contextlib import suppress

from ranged_bucket import Bucket
from rig import BINARY, CONTROL, PORT, Cluster, at_once, judge, require

MEMORY, WIDEST, BLOB = 256, 6, os.urandom(2 << 20)


class Nodes(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--allow-backups": "s3://b"}


def resident(pid):
    """MiB of the node, and of its jobs without the program's file."""
    jobs = 0
    for name in glob.glob(f"/proc/{pid}/task/*/children"):
        with suppress(OSError):
            for job in open(name).read().split():
                if open(f"/proc/{job}/comm").read() == "tallyport-job\n":
                    pages = open(f"/proc/{job}/statm").read().split()
                    jobs += int(pages[1]) - int(pages[2])
    own = int(open(f"/proc/{pid}/statm").read().split()[1])
    return (own + jobs) // 256, jobs // 256


def load(cluster, seconds):
    def write(client):
        while time.monotonic() < end:
            starts = [random.randrange(1 << 20) for _ in range(random.choice([1, 1, WIDEST]))]
            client("MSET", *[it for at in starts for it in (random.randrange(200), BLOB[at : at + (1 << 20)])])
            time.sleep(0.15)

    end = time.monotonic() + seconds
    at_once(write, [cluster.client(), cluster.client()])


def check():
    Bucket(PORT + 40)
    with Nodes(1, 2, MEMORY) as cluster:
        load(cluster, 15)
        if not CONTROL:
            line = [BINARY, "backup", "--to", "s3://b/x", "--follow", "--host", cluster.address(0)]
            cluster.processes["backup"] = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        (writer := threading.Thread(target=load, args=(cluster, 45))).start()
        peak = (0, 0)
        while writer.is_alive():
            peak = max(peak, resident(cluster.processes[0].pid))
            time.sleep(0.005)
        require(peak[0] <= MEMORY, f"a node of {MEMORY} MiB took {peak[0]}, of which its jobs had {peak[1]}")


judge(check)
