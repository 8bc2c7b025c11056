"""Nodes B and C are moved together to new directories on their own machines, as to larger volumes, and the
cluster then acknowledges 200 keys. All three nodes stop, and B and C are started with their old --dir, with no
reboot. Reads may be refused, but none may miss those keys: docs/guarantees.md excuses two old disks only
"if both machines have also rebooted". A directory that its own mark covered was compared with no other mark
(shell/storage/src/evidence.rs), so each passed for a plain restart. The control starts the new directories."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, eventually, failed, judge, require

A, B, C = 0, 1, 2


class Moving(Machines):
    moved = set()

    def dir(self, node):
        return self.root / f"node{node}{'.new' * (node in self.moved)}"


def check():
    with Moving() as cluster:
        cluster.settle()
        cluster.stop(B, C, how=signal.SIGTERM)
        for node in (B, C):
            shutil.copytree(cluster.dir(node), f"{cluster.dir(node)}.new")
            cluster.moved.add(node)
        cluster.start(B, C)
        time.sleep(2)
        eventually(30, cluster.unhealthy, "after the move")
        keys = [f"later:{n}" for n in range(200)]
        cluster.client(B).insist("MSET", *[word for key in keys for word in (key, 1)])

        cluster.stop(A, B, C)
        if not CONTROL:
            cluster.moved.clear()
        cluster.start(B, C)
        for _ in range(5):
            time.sleep(2)
            reply = cluster.client(B)("MGET", *keys)
            missing = 0 if failed(reply) else reply.count(None)
            require(not missing, f"a read missed {missing} of 200 acknowledged keys")
        require(not (CONTROL and failed(reply)), "the current directories do not serve")


judge(check)
