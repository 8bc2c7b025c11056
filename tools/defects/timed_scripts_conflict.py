"""A login script stamps the player's own key, and his own field of the hash `last_seen`, with `TIME`. It looks at no
reply. Twelve game servers each pipeline 100 logins, all of different players. All must be served, as by f4bd482c in
under a second. Instead they go one at a time, and many get OVERLOADED. (With 64 plain callers the rate falls from
5,300 to 320 a second; ZADD and RPUSH are alike.) In the control the time is an argument.

docs/reference/scripts.md: a script across shards runs again only if a "reply that it looked at" would differ, and
"does not look at the reply of a `redis.call` that is a whole statement".

Cause: TimeOrder::note_run (d5d086a1) adds Op::Unchanged for the whole key of every step but a plain add, so blind
writes to different fields or members all conflict."""

import time

from rig import CONTROL, Cluster, at_once, brief, failed, judge, require

LOGIN = f"""
local now = {"ARGV[2]" if CONTROL else "redis.call('TIME')[1]"}
redis.call('HSET', KEYS[1], ARGV[1], now)
redis.call('SET', KEYS[2], now)
return 1
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        sha = cluster.client().insist("SCRIPT", "LOAD", LOGIN)

        def log_in(server):
            players = [f"player:{server}:{n}" for n in range(100)]
            logins = [("EVALSHA", sha, 2, "last_seen", it, it, int(time.time())) for it in players]
            return cluster.client(server % cluster.size).pipeline(logins)

        began = time.monotonic()
        errors = [it for replies in at_once(log_in, range(12)) for it in replies if failed(it)]
        took = time.monotonic() - began
        require(not errors, f"{len(errors)} of 1200 logins got {errors and brief(errors[0])}, in {took:.1f} s")


judge(check)
