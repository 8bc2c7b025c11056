"""Buyers take the four cheapest lots of one order book, by a script that has no hash tags and finds its keys as it runs.
First there are 8 buyers, then 1,000, and then 8 again. A buyer who is refused waits as long as the packages do at most. There
is no fault. Most of the crowd may be refused, but the book must go on selling. Instead its rate falls to a small fraction.

The brief names this failure: "priority aborts can become a livelock where nothing commits". docs/reference/scripts.md says
that such a script "waits for the keys or fields that changed, in order of arrival".

Cause, from reading: a queue of reservations serves its oldest command first, and keeps a read until 400 ms before its deadline
(core/shard/src/txn/reservations.rs, TIME_TO_COMMIT). This script needs several more reads once it is at the head, since the
best lot has changed. So each turn goes to the command with the least time, and its next read is dropped as late
(take_late_reads). A script that needs only one read has no such trouble.
The control has 8 buyers throughout."""

import asyncio
import collections
import random

import many_callers
from rig import CONTROL, Cluster, SetUpFailed, failed, judge, require

BUY = """for _ = 1, 4 do
  local lot = redis.call('ZRANGE', KEYS[1], 0, 0)[1]
  local seller, price = unpack(redis.call('HMGET', 'lot:' .. lot, 'seller', 'price'))
  redis.call('ZREM', KEYS[1], lot)
  redis.call('DEL', 'lot:' .. lot)
  redis.call('DECRBY', KEYS[2], price)
  redis.call('INCRBY', 'wallet:' .. seller, price)
end"""
FEW, CROWD, LOTS = 8, 1000, 20_000


def check():
    with Cluster(memory_mib=1024) as cluster:
        cluster.settle()
        client = cluster.client()
        for first in range(0, LOTS, 500):
            lots = range(first, first + 500)
            commands = [("HSET", f"lot:{n}", "seller", f"s{n}", "price", n) for n in lots]
            if failed(client.block([*commands, ("ZADD", "asks", *[n for n in lots for _ in "ab"])])):
                raise SetUpFailed("the lots were not listed")
        sha = client.insist("SCRIPT", "LOAD", BUY)

        def rate(name, buyers, seconds):
            async def turn(caller, count):
                script = ("EVALSHA", sha, 2, "asks", f"wallet:{caller.number}", 0)
                if not failed(await caller("TXN", f"{name}-{caller.number}-{count}", *script)):
                    return "bought"
                await asyncio.sleep(random.uniform(0.25, 0.5))

            record = many_callers.run([cluster.port + n % 3 for n in range(buyers)], seconds, turn)
            late = collections.Counter(result for _, ended, result in record if seconds / 4 < ended < seconds)
            return late["bought"] / (0.75 * seconds)

        before, crowded = rate("before", FEW, 3), rate("crowd", FEW if CONTROL else CROWD, 10)
        after = rate("after", FEW, 3)
        if min(before, after) < 10:
            raise SetUpFailed(f"this machine makes only {min(before, after):.0f} purchases a second")
        require(
            crowded > min(before, after) / 4,
            f"{FEW} buyers made {before:.0f} and {after:.0f} purchases a second, and {CROWD} made {crowded:.1f}",
        )


judge(check)
