"""A game server refills the token buckets of 200 players in one block, as redis-py's `pipeline()` sends it. Each call of the script has one
key, calls `TIME`, and makes one read. Nothing else runs. The last release commits the block at once, and so must this one. It got "ERR script waited
for too many replies", or OVERLOADED, after about two seconds. In the control the time is an argument.

A program that follows the last release's documents must keep working. The block is
within the limits of docs/reference/scripts.md, since it makes 600 commands, and no script has a read that depends on another.

The cause, now fixed: timed scripts on several shards run in their session. There `in_session::run` (core/redis/src/commands/scripts/in_session.rs)
takes a round trip for each script in turn, and each run was paced for the work of the whole block."""

import time

from rig import CONTROL, Cluster, failed, judge, require

PLAYERS = 200
REFILL = f"""local now = {"ARGV[1]" if CONTROL else "redis.call('TIME')[1]"}
local at = redis.call('HGET', KEYS[1], 'at') or now
redis.call('HSET', KEYS[1], 'at', now, 'tokens', now - at)"""


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client = cluster.client()
        sha = client.insist("SCRIPT", "LOAD", REFILL)
        block = [("EVALSHA", sha, 1, f"bucket:{{{player}}}", int(time.time())) for player in range(PLAYERS)]
        replies = [client.block(block) for _ in range(5)]
        require(not all(map(failed, replies)), f"an idle cluster refused the block five times: {replies[-1]!s:.60}")


judge(check)
