"""A node with --memory 256MiB leads 256 shards, and 200 of them have a transaction of 7 MiB while three continuous
backups are paused. When they go on, the node's main thread and jemalloc's get no turn for a while, as on a machine
with far more work than cores. The node must stay within its memory.

Both allocators keep the large blocks that are freed, and only the main thread makes them give those back when the node
nears its bound (shell/server/src/lifecycle.rs:218). How much they keep varies, so believe a pass only when you can
name its fix. In the control no thread is held."""

import ctypes
import os
import signal
import time
from contextlib import suppress
from pathlib import Path

from backups import Backup
from bystander import peak_mib
from rig import CONTROL, Cluster, Skipped, judge, require

MIB, MEMORY_MIB = 1 << 20, 256
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ANY_THREAD = 0x40000000


class Workers(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--threads": 4}


def ptrace(request, thread):
    return ctypes.CDLL(None).ptrace(*map(ctypes.c_long, (request, thread, 0, 0)))


def hold_threads(node, seconds):
    tasks = Path(f"/proc/{node.pid}/task").iterdir()
    threads = [node.pid, *(int(it.name) for it in tasks if "jemalloc" in (it / "comm").read_text())]
    for thread in threads:
        if ptrace(PTRACE_SEIZE, thread):
            raise Skipped("ptrace is not permitted")
        ptrace(PTRACE_INTERRUPT, thread)
        os.waitpid(thread, ANY_THREAD)
    time.sleep(seconds)
    for thread in threads:
        ptrace(PTRACE_DETACH, thread)


def check():
    with Workers(size=1, shards=256, memory_mib=MEMORY_MIB) as cluster:
        client, node = cluster.client(timeout=20), cluster.processes[0]
        backups = [Backup(cluster, "--follow", "--jobs", "255", folder=f"backup{n}") for n in range(3)]
        for backup in backups:
            backup.await_snapshot().process.send_signal(signal.SIGSTOP)
        values = [os.urandom(MIB) for _ in range(7)]
        for tag in cluster.tags[:200]:
            client.block([("SET", f"{tag}{n}", value) for n, value in enumerate(values)])
            time.sleep(0.1)
        time.sleep(2)
        Path(f"/proc/{node.pid}/clear_refs").write_text("5")  # resets the peak
        for backup in backups:
            backup.process.send_signal(signal.SIGCONT)
        for _ in range(5):
            time.sleep(0.5)
            time.sleep(5) if CONTROL else hold_threads(node, 5)
            peak = peak_mib(node)
            require(peak <= MEMORY_MIB * 1.1, f"a node with --memory {MEMORY_MIB}MiB grew to {peak} MiB")
            # Nothing reads the copies, which would take gigabytes.
            for path in cluster.root.glob("backup?/changes-*"):
                with suppress(FileNotFoundError):
                    os.truncate(path, 0)


judge(check)
