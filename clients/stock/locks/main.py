"""Prints what each lock or rate limiter allows: see clients/tests/test_locks.py."""

import sys

import limits
from redis import Redis

port = int(sys.argv[1])
first, second = (Redis(port=port).lock("py-lock", timeout=60, blocking=False) for _ in range(2))
held = [first.acquire(), second.acquire()]
first.extend(60)
first.release()
print("redis-py", *map(int, [*held, second.acquire()]))

storage = limits.storage.RedisStorage(f"redis://127.0.0.1:{port}")
for name in ("fixed-window", "moving-window", "sliding-window-counter"):
    strategy = limits.strategies.STRATEGIES[name]
    print(name, *(int(strategy(storage).hit(limits.parse("2/hour"), name)) for _ in range(3)))
