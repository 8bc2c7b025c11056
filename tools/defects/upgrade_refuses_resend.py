"""usage: BINARY [PREVIOUS]. The previous release commits three requests under IDs: a TXN and a block whose script ends in a zero
byte (as from C's `sizeof`), and a TXN with 18 scripts of 60 KB. One node is upgraded, and they are resent through it. Each must get
its first reply (P22, P136), but gets an error which says that it had no effect. The control restarts the node without upgrading it.
Without PREVIOUS, the IDs are fenced instead, and each request must be told that outcome.

Cause: the new refusals are made while parsing, before the ID is looked at: `Invocation::parse` in
core/redis/src/commands/scripts.rs, and MAX_TXN_SCRIPT_WEIGHT in txn_clauses.rs. 9e77b78c mended this only for SCRIPT FLUSH."""

import os
import signal
import sys

import rig
from rig import CONTROL, Cluster, SetUpFailed, brief, failed, judge, require

PAY = "return redis.call('INCR', KEYS[1])"
HEAVY = [word for n in range(18) for word in ("EVAL", f"--{n}{'x' * 60_000}\n{PAY}", 1, "wallet", 0)]


def send(client):
    return [
        client("TXN", "a", "EVAL", PAY + "\0", 1, "wallet", 0),
        client.block([("TXID", "b"), ("EVAL", PAY + "\0", 1, "wallet")]),
        client("TXN", "c", *HEAVY),
    ]


def check_fenced():
    with Cluster(size=1, shards=2) as cluster:
        client = cluster.client()
        require(all(map(failed, unused := send(client))), f"under unused IDs they got {' '.join(map(brief, unused))}")
        fenced = [client.insist("OUTCOME", id) for id in "abc"]
        require(fenced == [[b"aborted", b"fenced", 0]] * 3, f"the refusals left the outcomes {fenced}")
        fenced[1] = client.block([("TXID", "b"), ("EVAL", PAY, 1, "wallet")])
        again = send(client)
        require(again == fenced, f"under fenced IDs they got {' '.join(map(brief, again))}")


def check():
    if len(sys.argv) < 3:
        return check_fenced()
    new, rig.BINARY = rig.BINARY, os.path.abspath(sys.argv[2])
    with Cluster() as cluster:
        cluster.settle()
        if any(map(failed, first := send(cluster.client()))):
            raise SetUpFailed(first)
        cluster.stop(0, how=signal.SIGINT)
        if not CONTROL:
            rig.BINARY = new
        cluster.start(0)
        cluster.settle()
        again = send(cluster.client())
        require(again == first, f"three requests committed, and their resends got {' '.join(map(brief, again))}")


judge(check)
