"""Runs `restore --follow` under supervisors, which start it again whenever it ends."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from rig import Cluster
from standbys import Follower


@contextmanager
def supervised(standby: Cluster, folder: Path, count: int, restart_delay: float, start_interval: float) -> Iterator[None]:
    is_over = threading.Event()

    def supervise() -> None:
        while not is_over.is_set():
            Follower(standby, folder).process.wait()
            is_over.wait(restart_delay)

    try:
        for _ in range(count):
            threading.Thread(target=supervise, daemon=True).start()
            time.sleep(start_interval)
        yield
    finally:
        is_over.set()
        time.sleep(0.5)
