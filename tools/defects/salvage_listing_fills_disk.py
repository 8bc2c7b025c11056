"""A cluster's only node acknowledges 5 MB of writes and is killed. One bit flips in the tenth. Its disk has 10 MB free, which
is twice the log. `salvage` must succeed, since it is the only way to open the last copy, and leave that room. A salvage of
the folder that it names, copied to another disk, must list the 990 later writes.

docs/runbook/damaged-disk.md: `salvage` "keeps each shard's writes up to the first that is lost".

The listing takes about three bytes for each byte of a binary value. A failure to write it ended the salvage
(shell/storage/src/salvage.rs), and the torn listing kept the disk full.
The control leaves 200 MB free."""

import os
import re
import shutil
import subprocess

from rig import CONTROL, Cluster, judge, require, unshare
from salvaging import listed_values, salvage


class Small(Cluster):
    def form(self):
        self.dir(0).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "tmpfs", self.dir(0)], check=True)
        super().form()

    def __exit__(self, *_):
        subprocess.run(["umount", "--lazy", self.dir(0)])
        super().__exit__()


def check():
    unshare("--mount", "mount")
    with Small(size=1, shards=1) as cluster:
        client, values = cluster.client(), [os.urandom(5_000) for _ in range(1000)]
        for number, value in enumerate(values):
            client.insist("SET", f"key:{number}", value)
        cluster.stop(0)
        for path in cluster.dir(0).glob("log/*.raftlog"):
            contents = bytearray(path.read_bytes())
            if (place := contents.find(values[9][:64])) >= 0:
                contents[place] ^= 1
                path.write_bytes(contents)
        with open(cluster.dir(0) / "other files", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(cluster.dir(0)).free - (200 if CONTROL else 10) * 10**6)
        said = salvage(cluster.dir(0))
        free = shutil.disk_usage(cluster.dir(0)).free
        require(free > 7 * 10**6, f"salvage left {free} bytes free")
        if original := re.search(r"copy (\S+) to a disk with more room", said):
            said = salvage(shutil.copytree(original[1], cluster.dir(1)))
        listed = listed_values(said)
        missing = sum(listed.get(f"key:{number}") != values[number] for number in range(10, len(values)))
        require(not missing, f"{missing} sound writes are not listed")


judge(check)
