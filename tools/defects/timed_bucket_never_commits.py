"""One client, on an idle cluster, runs a script across two shards that picks one of 5,000 existing hashes or sorted sets by `TIME`,
as a ring of buckets does. It overwrites or removes one field of that key, and never reads it. Most calls run again and again for two
seconds, and get OVERLOADED. In the control an argument picks the key.

docs/reference/scripts.md: "A script may use keys that it has not declared", and a timed one runs again only if something "is written
meanwhile". Nothing is written here.

The cause, now fixed: `TimeOrder::restart` (core/redis/src/client/time_order.rs) checks the whole key of a stamp that was wrongly expected to be
new, but only that key. The next try takes a new time, names another key, and again expects its field to be missing."""

from __future__ import annotations

from rig import CONTROL, Cluster, brief, failed, judge, require

BUCKETS = 5000
SCRIPT = """
local time = redis.call('TIME')
local bucket = KEYS[1] .. (ARGV[1] or time[2] %% %d)
redis.call(%s)
redis.call('INCR', KEYS[2])
return 1
"""
WAYS = [
    (("HSET", "at", 1), "'HSET', bucket, 'at', time[1]"),
    (("ZADD", 1, "at"), "'ZADD', bucket, time[1], 'at'"),
    (("HSET", "at", 1), "'HDEL', bucket, 'at'"),
]


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client, count = cluster.client(), cluster.tags[1] + "count"
        for way, ((command, *words), write) in enumerate(WAYS):
            ring = f"{cluster.tags[0]}ring{way}:"
            client.pipeline([(command, f"{ring}{bucket}", *words) for bucket in range(BUCKETS)])
            replies = [client("EVAL", SCRIPT % (BUCKETS, write), 2, ring, count, *[turn] * CONTROL) for turn in range(8)]
            errors = [brief(it) for it in replies if failed(it)]
            require(not errors, f"{len(errors)} of 8 lone scripts that call {write} got {errors[:1]}")


judge(check)
