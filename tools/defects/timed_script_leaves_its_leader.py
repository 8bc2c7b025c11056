"""256 clients each run, by TXN under a plain UUID, a script on one key that calls TIME, as a rate limiter or an auction's bid does.
There is no fault. The script must keep about the rate that it has when its ID shares the key's hash tag. Instead it falls from
about 6,000 a second to 300, and most requests get OVERLOADED. The previous release commits 7,000 a second and refuses none.
An ordinary clause on another shard, such as `ADD fees 1`, does the same as the UUID.

A program that follows the previous release's documents must keep working. docs/reference/scripts.md still says that a script whose keys
are all on one shard runs at its leader, "Thousands a second", and "For a busy key, keep the script on that key's shard, and put the
rest in ordinary clauses of the same TXN. The script still runs at its leader."

Cause: since 42a8cbca, ScriptTime::renew (core/shard/src/txn/job/script_time.rs) gives a time of zero unless the transaction has
only one shard, even if no other shard has a script, or has nothing but the receipt. So the leader refuses it, and it runs in its session.
The control takes the time from an argument."""

import collections
import time
import uuid

import many_callers
from rig import CONTROL, Cluster, SetUpFailed, failed, judge, require

BUCKET = f"""local now = {"ARGV[1]" if CONTROL else "redis.call('TIME')[1]"}
local used = tonumber(redis.call('HGET', KEYS[1], 'used')) or 0
redis.call('HSET', KEYS[1], 'used', used + 1, 'at', now)"""
CLIENTS, SECONDS = 256, 3


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()

        def load(tag):
            async def turn(caller, _):
                clause = ("EVAL", BUCKET, 1, "{api}bucket", 1, int(time.time()))
                reply = await caller("TXN", f"{tag}{uuid.uuid4()}", *clause)
                return "refused" if failed(reply) else "done"

            ports = [cluster.port + n % 3 for n in range(CLIENTS)]
            return collections.Counter(result for *_, result in many_callers.run(ports, SECONDS, turn))

        tagged = load("{api}")
        if tagged["done"] < 1000 * SECONDS:
            raise SetUpFailed(f"this machine runs only {tagged['done']} scripts in {SECONDS} s")
        plain = load("")
        require(
            4 * plain["done"] > tagged["done"],
            f"{plain['done']} committed and {plain['refused']} were refused, against {tagged['done']} with a tagged ID",
        )


judge(check)
