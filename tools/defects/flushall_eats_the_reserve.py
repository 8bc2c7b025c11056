"""Small disks fill with hashes of 22 fields. History is off. The operator does as the runbook says, and sends one `FLUSHALL`.
"Full disks take deletes, across shards too, and give the space back", and reads go on (P77, N22).

Instead the one request takes the last block of the disks, and nothing is ever freed.

Cause: `admit_to_log` (core/shard/src/limits/full_disk.rs) looks only at what the entry held BEFORE a request, so it admits a first
request of any size, up to 32 MiB on each shard, and on all shards at once. A collection whose names come to under 1 KiB is still
logged field by field (`empties_bulky_key`). NODES=1 is the surer case.

The control deletes the same keys 100 to a `DEL`. With HOW=del, they go 8,000 to a `DEL`. NODES and VOLUME_MIB give other clusters."""

import os
import subprocess
import sys
import time

from rig import CONTROL, Broken, Cluster, SetUpFailed, brief, eventually, failed, judge, transient, unshare

VOLUME_MIB, NODES = int(os.environ.get("VOLUME_MIB", 200)), int(os.environ.get("NODES", 3))


class SmallDisks(Cluster):
    def form(self):
        for node in range(self.size):
            self.dir(node).mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "none", self.dir(node)], check=True)
        super().form()

    def __exit__(self, *_):
        self.stop(*self.processes)
        for disk in filter(os.path.ismount, self.root.iterdir()):
            subprocess.run(["umount", disk])
        super().__exit__()

    def free(self):
        return [it.f_bavail * it.f_frsize >> 20 for it in (os.statvfs(self.dir(node)) for node in range(self.size))]


def write(n):
    return (
        "HSET",
        f"bag:{n}",
        *[word for _ in range(22) for word in (os.urandom(18).hex(), os.urandom(VOLUME_MIB * 4 // 5))],
    )


def fill(client, write):
    refusals = 0
    for count in range(0, 100_000, 50):
        replies = client.pipeline([write(n) for n in range(count, count + 50)])
        refusals = refusals + 1 if any(failed(it) and "disk full" in it for it in replies) else 0
        if refusals == 6:
            return count
        time.sleep(0.5 * bool(refusals))
    raise SetUpFailed("the disks did not fill")


def check(write=write):
    unshare("--mount", "mount")
    with SmallDisks(size=NODES, shards=6, memory_mib=1024) as cluster:
        client = cluster.client()
        count, free = fill(client, write), cluster.free()
        step = 100 if CONTROL else 8000 if os.environ.get("HOW") == "del" else 0
        cure = (
            [("DEL", *[write(n)[1] for n in range(at, at + step)]) for at in range(0, count, step)]
            if step
            else [("FLUSHALL",)]
        )
        for command in cure:
            end = time.monotonic() + 20
            while transient(reply := client(*command)) and time.monotonic() < end:
                time.sleep(0.1)
            if failed(reply):
                break

        print(f"{command[0]} got {brief(reply)}; {count} keys; free MiB {free} -> {cluster.free()}", file=sys.stderr)

        def complaint():
            replies = {
                it[0]: cluster.client()(*it) for it in [("GET", "wallet"), ("DEL", "bag:0"), ("SET", "wallet", 100)]
            }
            seen = ", ".join(f"{verb} gets {brief(it)}" for verb, it in replies.items() if failed(it))
            return seen and f"{seen}, with {cluster.free()} MiB free"

        try:
            eventually(30, complaint, f"{command[0]} got {brief(reply)} for {count} keys on disks with {free} MiB free")
        except Broken as seen:
            cluster.stop(*range(NODES))
            cluster.start(*range(NODES))
            time.sleep(12)
            exits = sum(it.poll() is not None for it in cluster.processes.values())
            raise Broken(
                f"{seen}. After a restart {complaint() or 'all is well'}, and {exits} nodes have exited"
            ) from None


if __name__ == "__main__":
    judge(check)
