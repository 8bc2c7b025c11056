"""A lone node's disk is full, and a seventh of its large values are deleted. The compaction that drops them finds no
space. Once it could succeed again, the engine must give back half of the deleted bytes within 20 seconds, with no
further step. The reclaimer was not told that a compaction failed, and took the deletions for done
(journal/bugs/storage/failed-reclaim.md)."""

import os
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from rig import CONTROL, Cluster, Skipped, eventually, judge, unshare

# A tenth of the volume is the reserve, and deletes are taken while half of that is left.
VOLUME_MIB, LEFT_MIB = 400, 34
VALUES, VALUE_BYTES = 700, 200_000


def size(files):
    total = 0
    for file in files:
        with suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


class SmallDisk(Cluster):
    def form(self):
        self.flag, self.library = self.root / "failing", self.root / "compaction.so"
        source = Path(__file__).with_name("failing_compaction.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.library, source], check=True)
        self.dir(0).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "none", self.dir(0)], check=True)
        super().form()

    def options(self, node):
        return {"env": {**os.environ, "LD_PRELOAD": self.library, "SPACE_FLAG": self.flag}}

    def __exit__(self, *_):
        self.stop(*self.processes)
        subprocess.run(["umount", self.dir(0)])
        super().__exit__()

    def engine_bytes(self):
        return size(self.dir(0).glob("engine/*"))

    def await_rest(self):
        """Waits until the engine has made no file for five seconds."""
        before = None
        while before != (now := sorted(self.dir(0).glob("engine/*"))):
            before = now
            time.sleep(5)

    def fill(self):
        spare = shutil.disk_usage(self.dir(0)).free + size([self.dir(0) / "BALLAST"])
        with open(self.dir(0) / "junk", "wb") as junk:
            os.posix_fallocate(junk.fileno(), 0, spare - (LEFT_MIB << 20))


def check():
    unshare("--mount", "mount", "cc")
    with SmallDisk(size=1, shards=1, memory_mib=128) as cluster:
        client = cluster.client()
        for n in range(VALUES):
            client.insist("SET", f"large{n}", os.urandom(VALUE_BYTES))
        time.sleep(3)
        cluster.fill()
        # A disk that has filled compacts everything, so none of RocksDB's own compactions is due afterwards.
        cluster.await_rest()
        before, doomed = cluster.engine_bytes(), [f"large{n}" for n in range(0, VALUES, 7)]
        if not CONTROL:
            cluster.flag.touch()
        client.insist("DEL", *doomed)
        time.sleep(10)
        if not CONTROL and not size([cluster.flag]):
            raise Skipped("failing_compaction.c saw no compaction, so nothing failed")
        cluster.flag.unlink(missing_ok=True)

        def complaint():
            freed, deleted = before - cluster.engine_bytes(), len(doomed) * VALUE_BYTES
            return freed < deleted / 2 and f"{freed} of {deleted} deleted bytes have been given back"

        eventually(20, complaint, "with no fault left")


judge(check)
