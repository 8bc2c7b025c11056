"""An order book that a few buyers use, then a crowd, and then a few again. The crowd must get a quarter of their rate."""

import asyncio
import collections
import random

import many_callers
from rig import CONTROL, Cluster, SetUpFailed, failed, require

BUY = """for _ = 1, 4 do
  local lot = redis.call('ZRANGE', KEYS[1], 0, 0)[1]
  local seller, price = unpack(redis.call('HMGET', 'lot:' .. lot, 'seller', 'price'))
  redis.call('ZREM', KEYS[1], lot)
  redis.call('DEL', 'lot:' .. lot)
  redis.call('DECRBY', KEYS[2], price)
  redis.call('INCRBY', 'wallet:' .. seller, price)
end"""
FEW, LOTS = 8, 20_000


def check(crowd: int) -> None:
    with Cluster(memory_mib=1024) as cluster:
        cluster.settle()
        client = cluster.client()
        for first in range(0, LOTS, 500):
            lots = range(first, first + 500)
            commands = [("HSET", f"lot:{n}", "seller", f"s{n}", "price", n) for n in lots]
            if failed(client.block([*commands, ("ZADD", "asks", *[n for n in lots for _ in "ab"])])):
                raise SetUpFailed("the lots were not listed")
        sha = client.insist("SCRIPT", "LOAD", BUY)

        def rate(name: str, buyers: int, seconds: int) -> float:
            async def turn(caller: many_callers.Caller, count: int) -> str:
                script = ("EVALSHA", sha, 2, "asks", f"wallet:{caller.number}", 0)
                if not failed(await caller("TXN", f"{name}-{caller.number}-{count}", *script)):
                    return "bought"
                await asyncio.sleep(random.uniform(0.25, 0.5))
                return "refused"

            record = many_callers.run([cluster.port + n % 3 for n in range(buyers)], seconds, turn)
            late = collections.Counter(result for _, ended, result in record if seconds / 4 < ended < seconds)
            return late["bought"] / (0.75 * seconds)

        before, crowded = rate("before", FEW, 3), rate("crowd", FEW if CONTROL else crowd, 10)
        after = rate("after", FEW, 3)
        if min(before, after) < 10:
            raise SetUpFailed(f"this machine makes only {min(before, after):.0f} purchases a second")
        require(
            crowded > min(before, after) / 4,
            f"{FEW} buyers made {before:.0f} and {after:.0f} purchases a second, and {crowd} made {crowded:.1f}",
        )
