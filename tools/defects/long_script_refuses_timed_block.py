"""One block has a long script, which does about half of the allowed work, and 30 short ones. Each script has one key, calls `TIME` and
makes one read. Nothing else runs. The last release commits the block at once. This one always answers "OVERLOADED script waited for too
many replies" after two seconds, even if the long script comes last. In the control the time is an argument.

A program that follows the last release's documents must keep working. The block is within the limits of docs/reference/scripts.md, since
no script has a read that depends on another.

The cause: `Scripts::allowance` (core/redis/src/plan/scripts.rs) never falls again. Once one script has raised it to the limit, each later
run waits for a turn of that size, however little it does. All the scripts run again at the later time, so the order does not help."""

import time

from rig import CONTROL, Cluster, failed, judge, require

SCRIPT = f"""local now, sum = {"ARGV[2]" if CONTROL else "redis.call('TIME')[1]"}, 0
local at = redis.call('HGET', KEYS[1], 'at') or now
for turn = 1, tonumber(ARGV[1]) do sum = sum + turn end
redis.call('HSET', KEYS[1], 'at', now, 'tokens', now - at)"""


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client = cluster.client()
        block = [("EVAL", SCRIPT, 1, f"bucket:{n}", turns, int(time.time())) for n, turns in enumerate([0] * 30 + [25000])]
        replies = [client.block(block) for _ in range(5)]
        require(not all(map(failed, replies)), f"an idle cluster refused the block five times: {replies[-1]!s:.60}")


judge(check)
