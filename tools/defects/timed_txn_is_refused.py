"""As timed_batch_is_refused, but the 200 scripts are the clauses of one `TXN`. The last release commits it at once. This one answers "ERR
script waited for too many replies" on an idle cluster. In the control the time is an argument.

A program that follows the last release's documents must keep working.

The cause: timed scripts on several shards run in their session, where each waits for its own read. A `TXN` is one command, so after each
read all of its scripts run again from the first, and those runs are paced."""

import time
import uuid

from rig import CONTROL, Cluster, failed, judge, require

PLAYERS = 200
STAMP = f"""local now = {"ARGV[1]" if CONTROL else "redis.call('TIME')[1]"}
redis.call('HSET', KEYS[1], 'at', now, 'before', redis.call('HGET', KEYS[1], 'at') or now)"""


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client = cluster.client()
        clauses = [word for player in range(PLAYERS) for word in ("EVAL", STAMP, 1, f"seen:{player}", 1, int(time.time()))]
        replies = [client("TXN", str(uuid.uuid4()), *clauses) for _ in range(3)]
        require(not all(map(failed, replies)), f"an idle cluster refused the TXN three times: {replies[-1]!s:.60}")


judge(check)
