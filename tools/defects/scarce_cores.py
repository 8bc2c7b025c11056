"""Clusters whose nodes get little processor time, on a machine of any size."""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager

from rig import Cluster


@contextmanager
def starved_cluster(neighbours: int) -> Iterator[Cluster]:
    """Five nodes on one core. Once they have settled, they share it with so many programs that never sleep."""
    cores = os.sched_getaffinity(0)
    shared = {min(cores)}
    os.sched_setaffinity(0, shared)
    with Cluster(size=5, shards=16, memory_mib=2048) as cluster:
        cluster.settle()
        spin = [sys.executable, "-c", f"import os\nwhile os.getppid() == {os.getpid()}: pass"]
        busy = [subprocess.Popen(spin) for _ in range(neighbours)]
        os.sched_setaffinity(0, cores - shared or cores)
        try:
            yield cluster
        finally:
            for process in busy:
                process.kill()
                process.wait()
