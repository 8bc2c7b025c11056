"""One TXN calls 100 different loaded scripts of 60 KB. It is within every limit, but gets OVERLOADED on an idle node however
often it is sent. The control calls 50.

Cause: a TXN's scripts run from the top in one turn, so nearly all must be compiled beforehand, and a thread keeps only 4 MiB of
them (MAX_COMPILED_WEIGHT in core/lua/src/interpreter.rs)."""

from rig import CONTROL, Cluster, brief, failed, judge, require


def check():
    with Cluster(size=1, shards=2) as cluster:
        client = cluster.client(timeout=30)
        sources = [f"--{n}{'x' * 60_000}\nreturn redis.call('INCR', KEYS[1])" for n in range(50 if CONTROL else 100)]
        clauses = [word for source in sources for word in ("EVALSHA", client.insist("SCRIPT", "LOAD", source), 1, "k", 0)]
        replies = [client("TXN", "order", *clauses) for _ in range(3)]
        require(not all(map(failed, replies)), f"three tries got {brief(replies[-1])}")


judge(check)
