"""A preloaded library makes some of a lone node's syncs or writes fail."""

from __future__ import annotations

import os
import random
import shutil
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Cluster, Skipped, eventually, require


class FailingSyncs(Cluster):
    """A lone node with the library of this C source, which makes its fault while `flag` exists."""

    def __init__(self, source: str, shards: int = 3) -> None:
        if not shutil.which("cc"):
            raise Skipped("needs cc")
        super().__init__(size=1, shards=shards, memory_mib=256)
        self.source = Path(__file__).with_name(source)
        self.flag, self.library = self.root / "failing", self.root / "fault.so"

    def form(self) -> None:
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.library, self.source], check=True)
        super().form()

    def options(self, node: int) -> dict[str, object]:
        return {"env": {**os.environ, "LD_PRELOAD": self.library, "SYNC_FLAG": self.flag}}


def overwrite_amid_failures(source: str, rounds: int, seconds: int, timeout: int, is_killed: bool) -> None:
    """Each round fails the syncs for so many seconds after a start, and then starts the node again."""
    with FailingSyncs(source) as cluster:
        cluster.write_sample()
        client, draws, failures = cluster.client(timeout=timeout), random.Random(1), 0

        def overwrite(seconds: int) -> None:
            end = time.monotonic() + seconds
            while time.monotonic() < end and cluster.processes[0].poll() is None:
                client("SET", f"large{draws.randrange(400)}", os.urandom(draws.choice([3000, 200_000])))

        def complaint() -> str | None:
            require("damaged" not in cluster.log(0), f"after {failures} failed syncs, the node's disk is damaged")
            return cluster.unserved()

        for _ in range(rounds):
            overwrite(4)
            cluster.shut_down()
            if not CONTROL:
                cluster.flag.touch()
            cluster.start(0)
            overwrite(seconds)
            if is_killed:
                cluster.stop(0)
            failures += cluster.flag.exists() and cluster.flag.stat().st_size
            cluster.flag.unlink(missing_ok=True)
            cluster.restart()
            eventually(20, complaint, "restarted")
        if not CONTROL and not failures:
            raise Skipped(f"{source} saw no sync, so nothing failed")
