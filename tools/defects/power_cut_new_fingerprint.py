"""All three machines lose power, and all come back with their own disks and addresses. But they draw a new
/etc/machine-id at each boot, or their file system has no times of birth and numbers its inodes anew at each mount.
Every shard must serve, since docs/guarantees.md says "After a power cut, the cluster recovers by itself when all its
nodes are back". They wait for `trust-disk`, because every node seems to have moved
(journal/bugs/old-disks/power-cut-new-fingerprint.md). The second case runs only where unionfs-fuse is installed.
In the control the IDs and the mount stay."""

import ctypes
import os
import shutil
import subprocess
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, Broken, Skipped, eventually, judge, require, unshare

CLONE_NEWNS = 0x20000


class NewIds(Machines):
    boots = 0

    def boot(self):
        self.boots += 1

    def options(self, node):
        name = self.root / f"machine{node}.{self.boots}"
        name.write_text(name.name)

        def enter_machine():
            if ctypes.CDLL(None).unshare(CLONE_NEWNS):
                raise OSError("unshare failed")
            subprocess.run(["mount", "--bind", name, "/etc/machine-id"], check=True)

        return {"preexec_fn": enter_machine}


class NewInodes(Machines):
    def dir(self, node):
        return self.root / "mounted" / f"node{node}"

    def form(self):
        for name in ("stored", "mounted"):
            (self.root / name).mkdir()
        self.boot()
        super().form()

    def boot(self):
        self.unmount()
        subprocess.run(["unionfs", f"{self.root}/stored=RW", self.root / "mounted"], check=True)

    def unmount(self):
        subprocess.run(["umount", "--lazy", self.root / "mounted"], capture_output=True)

    def __exit__(self, *_):
        self.stop(*self.processes)
        self.unmount()
        super().__exit__()


def outage(machines):
    with machines(memory_mib=256) as cluster:
        cluster.write_sample()
        cluster.switch_off(0, 1, 2)
        if not CONTROL:
            cluster.boot()
        cluster.start(0, 1, 2)
        time.sleep(1)
        try:
            eventually(20, lambda: cluster.stuck_shards() or cluster.unserved(), machines.__name__)
        except Broken as seen:
            return str(seen)


def check():
    unshare("-m", "mount")
    if not os.path.exists("/etc/machine-id"):
        raise Skipped("needs /etc/machine-id")
    has_fuse = shutil.which("unionfs") and os.path.exists("/dev/fuse")
    seen = list(filter(None, map(outage, [NewIds, NewInodes] if has_fuse else [NewIds])))
    require(not seen, "; ".join(seen))


judge(check)
