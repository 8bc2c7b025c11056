"""One script reads 50,000 members and fails, as a jammed rate limiter's does. Then, on an idle node, scripts on other keys
each list and remove 7,000 to 14,000 members with two commands. The last release serves them in 0.1 s, and so must this
one (N6, P42). Instead they get OVERLOADED for 20 seconds after each such failure. The control has no failure.

Cause: a run that is too slow or too costly for its leader used to go to its session, where it fits. If it has seen 1,000
items, `expand` (core/shard/src/txn/job/scripts.rs) now calls it out of work, so it waits for `free_for_bulk_at`, which
one wasted run puts off by 20 s for all the shards and users of the thread."""

from rig import CONTROL, Cluster, brief, judge, require

LIST = "local due = redis.call('ZRANGEBYSCORE', KEYS[1], 0, 1) "
SWEEP = LIST + "redis.call('ZREMRANGEBYSCORE', KEYS[1], 0, 1) return #due"
SIZES = range(7000, 14_001, 1000)


def check():
    with Cluster(size=1, shards=2) as cluster:
        client = cluster.client()
        for size in (*SIZES, 50_000):
            for first in range(0, size, 500):
                client.insist("ZADD", f"due:{size}", *(word for n in range(first, first + 500) for word in (0, n)))
        if not CONTROL:
            client("EVAL", LIST + "while true do end", 1, "due:50000")
        replies = {size: client("EVAL", SWEEP, 1, f"due:{size}") for size in SIZES}
        refused = {size: brief(reply) for size, reply in replies.items() if reply != size}
        require(not refused, f"after one failed script, sweeps of other keys got {refused}")


judge(check)
