"""One client, on an idle cluster, runs a script across two shards that picks one of 5,000 existing fields or members by
`TIME`, as a ring buffer does, or `math.randomseed` with the microseconds. It overwrites that one, and never reads it. Most calls
run again and again for two seconds, and get OVERLOADED. In the control an argument picks the field.

docs/reference/scripts.md: "only a change to a field or a score that it overwrites makes it run again". Nothing changes them here.

Cause: `TimeOrder::note_run` (core/redis/src/client/time_order.rs) expects Nil of a field that only the dated run names. If that
field exists, the check fails. The next try reads that field, takes a new time, and so names yet another."""

from __future__ import annotations

from rig import CONTROL, Cluster, brief, failed, judge, require

SLOTS = 5000
SCRIPT = """
local time = redis.call('TIME')
math.randomseed(ARGV[1] or time[2])
local slot = math.random(%d)
redis.call(%s)
redis.call('INCR', KEYS[2])
return 1
"""


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client, count = cluster.client(), cluster.tags[1] + "count"
        for command, words in ("HSET", "slot, time[1]"), ("ZADD", "time[1], slot"):
            key, script = cluster.tags[0] + command, SCRIPT % (SLOTS, f"'{command}', KEYS[1], {words}")
            client.insist(command, key, *[word for slot in range(1, SLOTS + 1) for word in (slot, slot)])
            replies = [client("EVAL", script, 2, key, count, *[turn] * CONTROL) for turn in range(8)]
            errors = [brief(it) for it in replies if failed(it)]
            require(not errors, f"{len(errors)} of 8 lone scripts that {command} a slot got {errors[:1]}")


judge(check)
