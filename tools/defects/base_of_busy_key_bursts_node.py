"""A node with --memory 256MiB may use the bucket, and a continuous backup runs. A client adds 1,000 members to one set
and removes them again, until the backup makes a base. The set never has over 1,000 members, and the node must stay
within its memory. With DEFECTS_CONTROL=1 the same writes are spread over 200 sets.

Promise: P41 (a node with 256 MiB or more stays within --memory), and docs/operate/backup.md (a base or a fill "can take
about 100 MiB"). `export` and `restore` have the same cause, and pass --buffer sevenfold ("however large a key is").

Cause: the sorter counts only the encoded records, at about 10 bytes for each change (core/backup/src/sorter.rs:74).
It then decodes all of one key's records at once (sorter.rs:98), and keeps over 100 bytes for each change of a field
until the last has come (core/backup/src/net.rs:138). A full sorter of 32 MiB thus takes 400 MiB or more.
"""

import subprocess
import time

from ranged_bucket import Bucket
from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, judge, require

MEMORY = 256


class Nodes(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--allow-backups": "s3://backups"}


def peak_mib(process):
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) >> 10


def check():
    bucket = Bucket(PORT + 60)

    def has_base():
        return any("/base-" in name for name in list(bucket.objects))

    with Nodes(1, 2, MEMORY) as cluster:
        line = [BINARY, "backup", "--to", "s3://backups/week-1", "--follow", "--host", cluster.address(0)]
        cluster.processes["backup"] = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        client, deadline, turn, before = cluster.client(), time.monotonic() + 150, 0, 0
        while not has_base():
            if time.monotonic() > deadline:
                raise SetUpFailed("the backup made no base")
            key, turn = f"{{lobby}}{turn % 200 if CONTROL else 0}", turn + 1
            client.pipeline([("SADD", key, *range(1000)), ("SREM", key, *range(1, 1000))])
            if turn == 1000:
                before = peak_mib(cluster.processes[0])
        peak = peak_mib(cluster.processes[0])
        require(peak <= MEMORY, f"a node of {MEMORY} MiB, which had taken {before}, took {peak} MiB to make a base")


judge(check)
