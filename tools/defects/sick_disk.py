"""A cluster in which one node's syncs or reads can be made to hang."""

import os
import subprocess
import time

from rig import Cluster, Skipped

HANGING_SYNCS = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (!access(getenv("HANG_FLAG"), F_OK)) usleep(10000); }
int fsync(int file) { return hang(), syscall(SYS_fsync, file); }
int fdatasync(int file) { return hang(), syscall(SYS_fdatasync, file); }
"""
HANGING_READS = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int file, void *bytes, size_t count, off_t at) {
  while (!access(getenv("HANG_FLAG"), F_OK)) usleep(10000);
  return syscall(SYS_pread64, file, bytes, count, at);
}
ssize_t pread64(int file, void *bytes, size_t count, off_t at) { return pread(file, bytes, count, at); }
"""
SICK = 4


class SickDisk(Cluster):
    source, sick = HANGING_SYNCS, SICK

    def form(self):
        self.flag, self.library = self.root / "hang", self.root / "hang.so"
        build = ["cc", "-shared", "-fPIC", "-xc", "-o", self.library, "-"]
        if subprocess.run(build, input=self.source, text=True).returncode:
            raise Skipped("needs a C compiler")
        super().form()

    def options(self, node):
        if node != self.sick:
            return {}
        return {"env": {**os.environ, "LD_PRELOAD": str(self.library), "HANG_FLAG": str(self.flag)}}

    def hang(self):
        """Returns once the node has had time to hand over its leaders."""
        self.flag.touch()
        for _ in range(5):
            self.stuck_shards()
            time.sleep(1)

    def add_user(self):
        """No later map is published by a node until it has saved this one."""
        self.client().insist("ACL", "SETUSER", "guest", "on", ">s3cret")
