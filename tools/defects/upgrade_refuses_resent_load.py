"""usage: BINARY PREVIOUS. The previous release commits two requests under IDs: a block that pays and has a SCRIPT LOAD of a source that
ends in a zero byte, and a TXN whose script names `arg` beside a function with `...` and 200 locals. After the upgrade each resend must
get its first reply (P22, P136), but gets an error which says that it had no effect. The control restarts the node without upgrading it.
Without PREVIOUS, the IDs are fenced instead, and each request must be told that outcome.

Causes: b51e9573 defers the refusal only in `Invocation::parse`. `script` in core/redis/src/commands/scripts.rs still compiles a LOAD
as it is queued. And `has_hazard` does not cover a source that fails only because core/lua/src/varargs.rs has added a local."""

import os
import signal
import sys

import rig
from rig import CONTROL, Cluster, SetUpFailed, brief, failed, judge, require

PAY = "return redis.call('INCR', KEYS[1])"
LOCALS = "local function f(...) local " + ",".join(f"v{n}" for n in range(200)) + " return arg end "


def send(client):
    return [
        client.block([("TXID", "a"), ("INCR", "wallet"), ("SCRIPT", "LOAD", PAY + "\0")]),
        client("TXN", "b", "EVAL", LOCALS + PAY, 1, "wallet", 0),
    ]


def check_fenced():
    with Cluster(size=1, shards=2) as cluster:
        client = cluster.client()
        require(failed(client("SCRIPT", "LOAD", PAY + "\0")), "a source with a zero byte was loaded")
        fenced = [client.insist("OUTCOME", id) for id in "ab"]
        fenced[0] = client.block([("TXID", "a"), ("INCR", "wallet"), ("SCRIPT", "LOAD", PAY)])
        again = send(client)
        require(again == fenced, f"under fenced IDs they got {' '.join(map(brief, again))}")


def check():
    if len(sys.argv) < 3:
        return check_fenced()
    new, rig.BINARY = rig.BINARY, os.path.abspath(sys.argv[2])
    with Cluster(size=1, shards=2) as cluster:
        if any(map(failed, first := send(cluster.client()))):
            raise SetUpFailed(first)
        cluster.stop(0, how=signal.SIGINT)
        if not CONTROL:
            rig.BINARY = new
        cluster.start(0)
        cluster.settle()
        again = send(cluster.client())
        require(again == first, f"two requests committed, and their resends got {' '.join(map(brief, again))}")


judge(check)
