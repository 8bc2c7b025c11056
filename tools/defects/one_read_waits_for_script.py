"""An endless script keeps listing a sorted set of 100,000 members, on a node of one worker. No read of another key may
wait 10 ms for it. Of ten trials the best counts, so a busy machine does not decide. In the control the script ends at once.

Cause: a command that a script calls is not interrupted, and takes as long as it would alone."""

from __future__ import annotations

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, SetUpFailed, brief, failed, judge, require

SCRIPT = "return 1" if CONTROL else "while true do redis.call('ZRANGE', KEYS[1], 0, -1) end"


def longest_read(cluster: Cluster) -> float:
    """Returns the milliseconds of the slowest read beside one run of the script."""
    reader, longest = cluster.client(), 0.0
    reader.insist("PING")
    with ThreadPoolExecutor(1) as pool:
        run = pool.submit(cluster.client(), "EVAL", SCRIPT, 1, "ranks")
        while not run.done():
            began = time.monotonic()
            reader.insist("GET", "other")
            longest = max(longest, 1000 * (time.monotonic() - began))
    if failed(run.result()) == CONTROL:
        raise SetUpFailed(f"the script gave {brief(run.result())}")
    return longest


def check() -> None:
    with Cluster(size=1, shards=1) as cluster:
        client = cluster.client()
        for first in range(0, 100_000, 1000):
            client.insist("ZADD", "ranks", *(word for n in range(first, first + 1000) for word in (n, f"player{n}")))
        best = min(longest_read(cluster) for _ in range(10))
        require(best <= 10, f"beside each of ten scripts, a read waited for at least {best:.0f} ms")


judge(check)
