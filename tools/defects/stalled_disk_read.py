"""Clients overwrite values of 20 KB while one node's flushes are slow. Its disk stops altogether as
RocksDB notes in its own log that writes must wait, or else after 20 seconds. Clients then read hashes
that are not in memory. That node needs no disk to coordinate, and must go on answering: "a running node
answers every request within 3 seconds" (docs/guarantees.md), and workers "never block" (ARCHITECTURE.md).

This is stalled_disk_hang without its race. RocksDB writes that line with its mutex held. A worker looks
in the engine's caches on its own thread (shell/storage/src/engine/read.rs, try_load), and its first read
after a flush takes that mutex. The worker then hangs, and after 30 s the watchdog aborts the node."""

import os
import random
import subprocess
import time

from rig import CONTROL, Cluster, Skipped, at_once, judge, require

STOPPING_DISK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stop_if_due(int file, const void *bytes, size_t count) {
  char link[40], path[400] = "";
  if (access(getenv("ARMED"), F_OK)) return;
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/node0/")) return;
  if (!bytes && strstr(path, ".sst")) usleep(1000000);
  if (strstr(path, "/engine/LOG") && memmem(bytes, count, "[contents] St", 13)) close(creat(getenv("STOPPED"), 0600));
  while (access(getenv("STOPPED"), F_OK) == 0) usleep(10000);
}
ssize_t write(int file, const void *bytes, size_t count) {
  return stop_if_due(file, bytes, count), syscall(SYS_write, file, bytes, count);
}
int fsync(int file) { return stop_if_due(file, 0, 0), syscall(SYS_fsync, file); }
int fdatasync(int file) { return stop_if_due(file, 0, 0), syscall(SYS_fdatasync, file); }
"""


class StoppingDisk(Cluster):
    def form(self):
        self.armed, self.stopped, self.library = (self.root / it for it in ("armed", "stopped", "disk.so"))
        try:
            line = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", self.library]
            subprocess.run(line, input=STOPPING_DISK, text=True, check=True)
        except FileNotFoundError:
            raise Skipped("needs cc") from None
        super().form()

    def options(self, node):
        fault = {"LD_PRELOAD": self.library, "ARMED": self.armed, "STOPPED": self.stopped}
        return {"env": {**os.environ, **fault}} if node == 0 else {}


def check():
    with StoppingDisk(shards=12, memory_mib=256) as cluster:
        cluster.settle()
        monitor = cluster.client(timeout=5)
        monitor("PING")
        if not CONTROL:
            cluster.armed.touch()
        end = time.monotonic() + 20

        def is_due():
            return cluster.stopped.exists() or time.monotonic() > end

        def overwrite(client):
            while not is_due():
                client.pipeline([("SET", random.randrange(3000), os.urandom(20_000)) for _ in range(8)])

        def read_cold_keys():
            while not is_due():
                time.sleep(0.005)
            if not CONTROL:
                cluster.stopped.touch()
            at_once(lambda tag: cluster.client(1, 5)("HGETALL", f"{tag}inventory"), cluster.tags)
            time.sleep(1)

        jobs = [lambda n=n: overwrite(cluster.client(1 + n % 2)) for n in range(8)]
        at_once(lambda job: job(), [read_cold_keys, *jobs])
        replies = {
            "a new connection's PING": cluster.client(timeout=5)("PING"),
            "INFO": monitor("INFO"),
        }
        silent = [what for what, reply in replies.items() if reply == "NOREPLY"]
        if silent:
            time.sleep(28)
        aborted = "; the node then aborted" * ("this is a bug" in cluster.log(0))
        require(not silent, f"no reply to {' or '.join(silent)}{aborted}")


judge(check)
