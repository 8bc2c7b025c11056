"""A script releases a rate limiter's lapsed permits as Redisson's does, and 120,000 have lapsed. It must get through
them, as on Redis. Instead it passes a limit, is undone, and so meets the same permits every time. The control has 500.

Cause: a run cannot be paused, so its work has a bound (script_work_for in core/model/src/txn/step/script.rs)."""

import struct

from rig import CONTROL, Cluster, judge, require

PERMITS = 500 if CONTROL else 120_000
RELEASE = """
local released = 0
for _, permit in ipairs(redis.call('ZRANGEBYSCORE', KEYS[1], 0, 1)) do
  released = released + select(2, struct.unpack('Bc0I', permit))
end
redis.call('ZREMRANGEBYSCORE', KEYS[1], 0, 1)
return released"""


def check():
    with Cluster(size=1, shards=2) as cluster:
        client = cluster.client()
        for first in range(0, PERMITS, 500):
            permits = (struct.pack("<B16sI", 16, b"%d" % number, 1) for number in range(first, first + 500))
            client.insist("ZADD", "permits", *(word for permit in permits for word in (0, permit)))
        require(client.insist("EVAL", RELEASE, 1, "permits") == PERMITS, "it released another number")


judge(check)
