"""300 players each send a TXN that runs a token bucket, which calls `TIME`, on one shared key, and then reads their own wallet on another
shard. No wallet is ever written, and nothing fails. It must keep a quarter of the rate that it has without the read. Instead it falls to
about a fortieth, and a third of the requests get OVERLOADED. The last release runs both at one rate. In the control neither load has the read.

A program that follows the last release's documents must keep working, and they advise this shape for a busy key.

The cause: the coordinator withholds the time from a leader if another shard has any step with an order
(core/coordinator/src/tasks/write/script_time.rs), so the scripts run in their sessions, and take turns on the bucket."""

import collections
import uuid

import many_callers
from rig import CONTROL, Cluster, SetUpFailed, failed, judge, require

BUCKET = """local now = redis.call('TIME')[1]
local used = tonumber(redis.call('HGET', KEYS[1], 'used')) or 0
redis.call('HSET', KEYS[1], 'used', used + 1, 'at', now)"""
PLAYERS, SECONDS = 300, 4


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()

        def load(reads):
            async def turn(caller, _):
                read = ("GET", f"{cluster.tags[1]}wallet:{caller.number}") * reads
                reply = await caller("TXN", uuid.uuid4(), "EVAL", BUCKET, 1, cluster.tags[0] + "bucket", 0, *read)
                return "refused" if failed(reply) else "done"

            ports = [cluster.port + n % 3 for n in range(PLAYERS)]
            return collections.Counter(result for *_, result in many_callers.run(ports, SECONDS, turn))

        usual = load(False)
        if usual["done"] < 1000 * SECONDS:
            raise SetUpFailed(f"this machine commits only {usual['done']} in {SECONDS} s")
        seen = load(not CONTROL)
        require(
            4 * seen["done"] > usual["done"],
            f"{seen['done']} committed and {seen['refused']} were refused, against {usual['done']} without the read",
        )


judge(check)
