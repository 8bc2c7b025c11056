"""One MULTI block calls 145 different loaded scripts of 3.4 KB on one key, just over 4 MiB of weight, while another client sends INCR to
that key. It is within every limit (N6), and the previous release serves it. Now it gets OVERLOADED however often it is sent.
The control has the other client write another key. SHAPE=padded uses 72 scripts that weigh 62 KB each.

Cause: 8024d02c sends such a block to its session (`fits_with` in core/redis/src/commands/scripts.rs). There a try takes about a second,
and is optimistic, so a write to the key meanwhile starts it again until its 2 s are over. At the leader it had no conflicts."""

import os
import threading

from rig import CONTROL, Cluster, failed, judge, require

COUNT, HELPERS = 145, "local M = {} " + "".join(f"function M.f{n}(a) return a+{n} end\n" for n in range(100))
if os.environ.get("SHAPE") == "padded":
    COUNT, HELPERS = 72, "--" + "function " * 230 + "\n"


def check():
    with Cluster(size=1, shards=2) as cluster:
        client, other, done = cluster.client(timeout=30), cluster.client(), threading.Event()
        sources = [f"--{n}\n{HELPERS}return redis.call('INCR', KEYS[1])" for n in range(COUNT)]
        calls = [("EVALSHA", client.insist("SCRIPT", "LOAD", source), 1, "k") for source in sources]
        calls.insert(1, ("INCR", "k"))

        def write():
            while not done.wait(0.02):
                other("INCR", "other" if CONTROL else "k")

        threading.Thread(target=write, daemon=True).start()
        replies = [client.block(calls) for _ in range(6)]
        done.set()
        require(sum(map(failed, replies)) < 4, f"{sum(map(failed, replies))} of six tries were refused")


judge(check)
