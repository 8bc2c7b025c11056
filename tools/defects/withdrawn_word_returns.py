"""`trust-disk` has rightly ended one wait, and fenced two dead nodes of nine. One of their shards is still being repaired when
its node D goes down. In another shard, A then comes back on an old snapshot while C, which has 200 later keys, is down.
The operator runs `trust-disk` on A, and is told that the disk "is trusted until its process ends, but its replicas STILL
WAIT". That word has fenced nothing and held no log. The operator thinks better of it, and restarts A's process. Later D starts,
and then C. The 200 acknowledged keys must be there.

docs/runbook/node-that-waits.md: the word stands until "its process ends", and outlasts a restart only "once it has fenced a
node or read the logs". docs/guarantees.md, promise 1: a disk that was restored neither votes nor answers.

Cause: `Trust::inherited_word` (core/placement/src/quorum_recovery/trust.rs) keeps the word if the map has any fenced member
that still holds a replica, whichever word fenced it. So the new process acts on it as soon as D is back, and fences C.

In the control the repair has finished before D goes down."""

import os
import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, SetUpFailed, eventually, failed, judge, require

A, B, C, D = 6, 7, 8, 4


class SlowCopies(Machines):
    """The repair takes a while, as it does with real amounts of data."""

    def flags(self, node):
        return {**super().flags(node), **({} if CONTROL else {"--copy-rate": "4MiB"})}


def check():
    with SlowCopies(size=9, shards=9, memory_mib=256) as cluster:
        cluster.settle()
        tags = {frozenset(cluster.locate(tag)[2]): tag for tag in cluster.tags}
        tag, big = tags[frozenset({A, B, C})], tags[frozenset({3, D, 5})]
        for n in range(450):
            cluster.client(D).insist("SET", f"{big}{n}", os.urandom(100_000))
        cluster.switch_off(0, 1, 3)
        cluster.start(1)
        time.sleep(4)
        said = cluster.command("trust-disk", via=1, timeout=20).stdout
        if "fenced 127" not in said:
            raise SetUpFailed(said)
        eventually(20, lambda: cluster.stuck_shards(A), "after the first word")
        if CONTROL:
            eventually(30, lambda: cluster.unhealthy(A), "repairing")
        cluster.stop(D)
        time.sleep(3)
        cluster.stop(B)
        cluster.client(A).insist("SET", tag + "earlier", 1)
        cluster.processes[A].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        shutil.copytree(cluster.dir(A), cluster.root / "copy", ignore=shutil.ignore_patterns("BALLAST"))
        cluster.processes[A].send_signal(signal.SIGCONT)
        keys = [f"{tag}later:{n}" for n in range(200)]
        cluster.client(A).insist("MSET", *[word for key in keys for word in (key, 1)])
        cluster.stop(C)
        cluster.switch_off(A)
        cluster.roll_back_volume(A, cluster.root / "copy")
        cluster.start(A, B)
        time.sleep(4)
        said = cluster.command("trust-disk", via=A, timeout=20).stdout
        if "STILL WAIT" not in said or "fenced 127" in said:
            raise SetUpFailed(said)
        cluster.stop(A, how=signal.SIGTERM)
        cluster.start(A)
        time.sleep(2)
        cluster.start(D)
        time.sleep(10)
        cluster.start(C)

        def unserved():
            reply = cluster.client(B)("MGET", *keys)
            missing = 0 if failed(reply) else reply.count(None)
            if missing:
                time.sleep(3)
                verdict = cluster.status(B).get("verdict", "")
                require(False, f"a read missed {missing} of 200 acknowledged keys, and status says {verdict:.100}")
            return failed(reply) and f"a read gets {reply.code}"

        eventually(20, unserved, "with all nodes back")


judge(check)
