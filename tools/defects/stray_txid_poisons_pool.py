"""One caller of a shared redis-py client sends TXID before its MULTI by mistake, as redis-py does after `watch()`, and is
refused. The other callers' reads and writes, which use the same pool, must still be served.

P39: a malformed request gets ERR, has no effect, and leaves its connection open. P47: an error in one command does not
affect the others. It held at f4bd482c.

Cause: `refuse_tail` (core/redis/src/client/tail.rs) enters `Tail::Within` at any client's stray TXID, and stays there
until MULTI, EXEC, DISCARD or RESET. redis-py puts the connection back after only an UNWATCH, and PING still succeeds."""

from contextlib import suppress

import redis

from rig import CONTROL, Cluster, judge, require


def check():
    with Cluster(size=1, shards=2, memory_mib=256) as cluster:
        shared, errors = redis.Redis("127.0.0.1", cluster.port), []
        with suppress(redis.ResponseError), shared.pipeline() as block:
            block.watch("wallet")
            block.execute_command("NONSENSE" if CONTROL else "TXID", "order-1")
        for _ in range(100):
            try:
                shared.get("wallet")
            except redis.ResponseError as error:
                errors.append(str(error))
        require(not errors, f"{len(errors)} of 100 later reads got {errors[:1]!s:.70}")


judge(check)
