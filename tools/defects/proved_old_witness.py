"""A is down while B and C acknowledge 200 keys. B is put back to an older copy and reboots. C, which
still leads, proves that, and B logs that its files are old. C is then put back too, and A returns.
Reads may be refused, but none may miss those keys: "A replica that knows that it was rolled back
vouches for no other disk" (docs/guarantees.md).
Only the machine's own finding made a replica call itself rolled back
(core/replication/src/group/startup.rs). One that a leader or the planner had proved old answered as if
it had merely rebooted (core/replication/src/disk_verification.rs), so C took part on B's word."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, Skipped, eventually, failed, judge, require

A = 0


def put_back(cluster, node):
    cluster.switch_off(node)
    if not CONTROL:
        shutil.rmtree(cluster.dir(node))
        shutil.copytree(cluster.root / f"copy{node}", cluster.dir(node))
    cluster.start(node)


def check():
    with Machines() as cluster:
        cluster.write_sample()
        cluster.stop(0, 1, 2, how=signal.SIGTERM)
        for node in (1, 2):
            shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}")
        cluster.start(1, 2)
        eventually(20, lambda: cluster.stuck_shards(1), "with one node down")
        keys = [f"{{later}}:{n}" for n in range(200)]
        cluster.client(1).insist("MSET", *[word for key in keys for word in (key, 1)])
        time.sleep(1)
        c = cluster.locate(keys[0], via=1)[1]
        b = 3 - c

        cluster.processes[c].send_signal(signal.SIGSTOP)  # So it is still leading when B is back.
        put_back(cluster, b)
        time.sleep(1)
        cluster.processes[c].send_signal(signal.SIGCONT)
        time.sleep(3)
        if not CONTROL and " is old: " not in cluster.log(b):
            raise Skipped("no leader proved the first disk old")
        put_back(cluster, c)
        cluster.start(A)
        for _ in range(5):
            time.sleep(2)
            reply = cluster.client(A)("MGET", *keys)
            missing = 0 if failed(reply) else reply.count(None)
            seen = f"a read missed {missing} of 200 acknowledged keys"
            require(not missing, f"{seen}, on the word of a node that had logged that it was old")


judge(check)
