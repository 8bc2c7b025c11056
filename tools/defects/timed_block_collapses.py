"""600 players each send a block that reads `TIME`, notes a visit in a key of their own, and counts it in a shared hash. All keys have one
hash tag, and nothing fails. The block must keep about the rate that it has without `TIME`, as it does in the last release. Instead it falls
to under a tenth, and many callers get OVERLOADED. `MULTI`, `TIME`, `INCR k`, `EXEC` falls as far. In the control both loads lack `TIME`.

A program that follows the last release's documents must keep working.

The cause: `ReadModifyWrite::compile_at` (core/redis/src/client/read_modify_write.rs) keeps every write that was told the time in its
session, where `TimeOrder` checks the version of each key whose reply is returned. In a block that is every key, so such blocks take turns.
Only a script can be told the time by its leader."""

import collections

import many_callers
from rig import CONTROL, Cluster, SetUpFailed, failed, judge, require

PLAYERS, SECONDS = 600, 4


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()

        def load(first):
            async def turn(caller, player):
                block = [first, ("SET", f"{{hall}}{id(caller)}", 1), ("HINCRBY", "{hall}visits", "today", 1)]
                reply = (await caller.pipeline([("MULTI",), *block, ("EXEC",)]))[-1]
                return "refused" if failed(reply) else "done"

            ports = [cluster.port + n % 3 for n in range(PLAYERS)]
            return collections.Counter(result for *_, result in many_callers.run(ports, SECONDS, turn))

        usual = load(("PING",))
        if usual["done"] < 1000 * SECONDS:
            raise SetUpFailed(f"this machine commits only {usual['done']} blocks in {SECONDS} s")
        timed = load(("PING",) if CONTROL else ("TIME",))
        require(
            4 * timed["done"] > usual["done"],
            f"{timed['done']} committed and {timed['refused']} were refused, against {usual['done']} without TIME",
        )


judge(check)
