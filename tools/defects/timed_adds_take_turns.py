"""400 callers run a script across shards that calls `TIME` and adds to a shared score or field, without looking at any reply. One also
trims the board by rank, which removes nothing, and one first makes its counter with `HSETNX`, which changes nothing. Each runs at a
small part of the rate of the bare add, and some callers may be refused. In the control the scripts do not call `TIME`.

docs/reference/scripts.md: the script "runs again only if it would change a field or a member that has been written meanwhile... Adds to
a field or a score have no order." The last release serves these scripts as fast as the bare add.

The cause: `is_overtaken` (core/shard/src/eval/plan/timed.rs) spares no add once the key has a step of `Reach::Any`, such as a trim. It
also counts a claimed name against others' adds, although the field was there before the read."""

import asyncio
import collections
import time

from rig import CONTROL, PORT, Cluster, encode, judge, require

CALLERS, SECONDS = 400, 3
SCORE, COUNT = "redis.call('ZINCRBY', KEYS[1], 1, 'sword')", "redis.call('HINCRBY', KEYS[1], 'sold', 1)"
WAYS = {
    "bare add": SCORE,
    "add and trim": SCORE + " redis.call('ZREMRANGEBYRANK', KEYS[1], 0, -101)",
    "HSETNX and add": "redis.call('HSETNX', KEYS[1], 'sold', 0) " + COUNT,
}


async def replies(cluster: Cluster, way: str) -> collections.Counter:
    seen, end = collections.Counter(), time.monotonic() + SECONDS
    script = f"local now = {1 if CONTROL else 'redis.call([[TIME]])[1]'} {WAYS[way]} redis.call('HSET', KEYS[2], 'at', now)"

    async def call(caller: int) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", PORT + caller % cluster.size)
        while time.monotonic() < end:
            writer.write(encode(["EVAL", script, 2, cluster.tags[0] + way, f"{cluster.tags[1]}{caller}"]))
            seen["refused" if (await reader.readline()).startswith(b"-") else "served"] += 1
        writer.close()

    await asyncio.gather(*map(call, range(CALLERS)))
    return seen


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        seen = {way: dict(asyncio.run(replies(cluster, way))) for way in WAYS}
        require(all(4 * it["served"] > seen["bare add"]["served"] for it in seen.values()), f"{seen}")


judge(check)
