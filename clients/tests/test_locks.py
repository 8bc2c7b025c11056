"""Stock locks and rate limiters, unmodified. Each is tried three times.

A lock is taken, refused to another, and taken once it has been released. A limiter allows two an hour.
"""

import subprocess
import sys

import pytest

from rig import BUILT

PROGRAMS = {
    "python": ([sys.executable, "main.py"], ["redis-py"], ["fixed-window", "moving-window", "sliding-window-counter"]),
    "node": (["node", "main.js"], ["redlock"], ["rate-limiter-flexible"]),
    "go": (["./main"], ["redsync", "redislock"], ["redis_rate"]),
    "java": (["java", "-cp", "lib/*:.", "Main"], ["SpinLock", "RLock"], ["Bucket4j", "RRateLimiter"]),
}


@pytest.mark.parametrize("language", PROGRAMS)
def test_stock_locks_and_rate_limiters_work(cluster, language):
    program, locks, limiters = PROGRAMS[language]
    output = subprocess.check_output([*program, str(cluster.ports[0])], cwd=f"{BUILT}/locks", text=True, timeout=120)
    assert set(output.splitlines()) == {f"{name} 1 0 1" for name in locks} | {f"{name} 1 1 0" for name in limiters}
