"""A script follows a chain of 900 keys on many shards, each of which names the next. That is under half of the limit on a
script's commands, so it must get its answer from an idle cluster. In the control the chain has 20 keys.

Cause: a script in its session runs again from the top for each read that depends on the last, and its runs are paced."""

from __future__ import annotations

from rig import CONTROL, Cluster, brief, judge, require

LENGTH = 20 if CONTROL else 900
FOLLOW = "local key = 'link0' for _ = 1, ARGV[1] do key = redis.call('GET', key) end return key"


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        client = cluster.client()
        client.insist("MSET", *[f"link{n + step}" for n in range(LENGTH) for step in (0, 1)])
        reply = client("EVAL", FOLLOW, 0, LENGTH)
        require(reply == b"link%d" % LENGTH, f"the script got {brief(reply)}")


judge(check)
