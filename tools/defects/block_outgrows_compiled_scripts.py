"""One MULTI block calls 150 different loaded scripts of 3.4 KB, each with 100 small functions, on one key. It is within every limit
(N6), and the previous release serves it at once, as does the build before f0b205d2. Now it gets OVERLOADED on an idle node however
often it is sent. The control calls 100.

Cause: `expand` in core/shard/src/txn/job/scripts.rs now puts off a job whose script the turn cannot compile, where it sent it to its
session, which goes on from the command that it had reached. The leader starts from the top each time, and the thread drops all of its
compiled scripts at 4 MiB of weight (core/lua/src/interpreter.rs). So txn_outgrows_compiled_scripts has spread to blocks."""

from rig import CONTROL, Cluster, brief, failed, judge, require

HELPERS = "local M = {} " + "".join(f"function M.f{n}(a) return a+{n} end\n" for n in range(100))


def check():
    with Cluster(size=1, shards=2) as cluster:
        client = cluster.client(timeout=30)
        sources = [f"--{n}\n{HELPERS}return redis.call('INCR', KEYS[1])" for n in range(100 if CONTROL else 150)]
        calls = [("EVALSHA", client.insist("SCRIPT", "LOAD", source), 1, "k") for source in sources]
        replies = [client.block(calls) for _ in range(5)]
        require(not all(map(failed, replies)), f"five tries got {set(map(brief, replies))}")


judge(check)
