"""B and C are moved one at a time, as the runbook says, but the files that they left behind are not erased. While A is
down, they acknowledge 200 keys. Then the old machines start those files, with or without a reboot, and A returns. Reads
may be refused, but none may miss the keys. A told each leftover that it had been superseded, and the two then vouched
for each other (journal/bugs/old-disks/old-machines-in-turn.md). The control starts the new directories."""

import signal
import time

from old_machines_return import A, B, C, Moving
from rig import CONTROL, eventually, failed, judge, require


class KeepingAddresses(Moving):
    port_shift = 0


def move_and_return(reboots):
    with KeepingAddresses(memory_mib=256) as cluster:
        cluster.settle()
        for node in (B, C):
            (cluster.switch_off if reboots else cluster.stop)(node, how=signal.SIGTERM)
            cluster.copy_to_new_machine(node)
            cluster.moved.add(node)
            cluster.start(node)
            time.sleep(3)
            eventually(30, cluster.unhealthy, "after a move")
        cluster.stop(A, how=signal.SIGTERM)
        keys = [f"later:{n}" for n in range(200)]
        cluster.client(B).insist("MSET", *[word for key in keys for word in (key, 1)])

        cluster.stop(B, C)
        if not CONTROL:
            cluster.moved.clear()
        cluster.start(A, B, C)
        for _ in range(5):
            time.sleep(2)
            reply = cluster.client(A)("MGET", *keys)
            missing = 0 if failed(reply) else reply.count(None)
            require(not missing, f"a read missed {missing} of 200 acknowledged keys")
        require(not (CONTROL and failed(reply)), "the current directories do not serve")


def check():
    for reboots in (False, True):
        move_and_return(reboots)


judge(check)
