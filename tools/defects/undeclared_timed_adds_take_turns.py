"""As timed_adds_take_turns.py, but the scripts declare no key, so they run on their clients' nodes. Beside a trim that removes nothing, or
after an `HSETNX` that changes nothing, an add runs at a small part of the rate of the bare add. In the control the scripts do not call `TIME`.

docs/reference/scripts.md: the script "runs again only if it would change a field or a member that has been written meanwhile... Adds to
a field or a score have no order." Release 0.2.0 serves these scripts as fast as the bare add.

The cause: `is_overtaken` (core/shard/src/eval/plan/timed.rs) spares no add once the key has a step of `Reach::Any`, such as a trim. It
also counts a claimed name against others' adds, although the field was there before the read."""

import asyncio
import collections
import time

from rig import CONTROL, PORT, Cluster, encode, judge, require

CALLERS, SECONDS = 400, 3
SCORE, COUNT = "redis.call('ZINCRBY', ARGV[1], 1, 'sword')", "redis.call('HINCRBY', ARGV[1], 'sold', 1)"
WAYS = {
    "bare add": SCORE,
    "add and trim": SCORE + " redis.call('ZREMRANGEBYRANK', ARGV[1], 0, -101)",
    "HSETNX and add": "redis.call('HSETNX', ARGV[1], 'sold', 0) " + COUNT,
}


async def replies(cluster: Cluster, way: str) -> collections.Counter:
    seen, end = collections.Counter(), time.monotonic() + SECONDS
    script = f"local now = {1 if CONTROL else 'redis.call([[TIME]])[1]'} {WAYS[way]} redis.call('HSET', ARGV[2], 'at', now)"

    async def call(caller: int) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", PORT + caller % cluster.size)
        while time.monotonic() < end:
            writer.write(encode(["EVAL", script, 0, cluster.tags[0] + way, f"{cluster.tags[1]}{caller}"]))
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
