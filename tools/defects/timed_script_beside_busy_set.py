"""300 players each send a TXN whose script notes `TIME` in the player's own key, and whose `ZADD` clause sets the player's score in one
sorted set on another shard. Nothing fails. It must keep a quarter of the rate that it has without `TIME`. Instead it falls to about a
fifteenth, and some requests get OVERLOADED. In the control neither load calls `TIME`.

A program that follows the last release's documents must keep working.

The cause: the script's shard must be the anchor to tell the time (core/coordinator/src/tasks/write/script_time.rs), so each transaction
holds the whole sorted set for two rounds of consensus."""

import collections
import uuid

import many_callers
from rig import CONTROL, Cluster, failed, judge, require

PLAYERS, SECONDS = 300, 3


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()

        def load(now: str) -> collections.Counter:
            async def turn(caller: many_callers.Caller, count: int) -> str:
                script = ("EVAL", f"redis.call('SET', KEYS[1], {now})", 1, f"{cluster.tags[0]}{caller.number}", 0)
                score = ("ZADD", cluster.tags[1] + "scores", count, caller.number)
                return "refused" if failed(await caller("TXN", uuid.uuid4(), *script, *score)) else "done"

            ports = [cluster.port + n % 3 for n in range(PLAYERS)]
            return collections.Counter(result for *_, result in many_callers.run(ports, SECONDS, turn))

        usual, seen = load("1"), load("1" if CONTROL else "redis.call('TIME')[1]")
        require(4 * seen["done"] > usual["done"], f"{dict(seen)} with TIME, against {dict(usual)} without")


judge(check)
