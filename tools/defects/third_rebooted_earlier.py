"""As two_snapshots_of_three: the volumes of nodes 1 and 2 are snapshotted and run on, so node 0 hears of later writes of BOTH.
Node 0's machine fails, and the two acknowledge 200 keys. Node 1 is switched off, node 0 boots, and then node 2 is switched off.
Both start on their snapshots, beside a running node 0. No read may miss those keys. A refusal is right.

docs/guarantees.md: if a majority is old, "Tallyport refuses wherever a node that it can reach can tell".

Among three nodes, a loss was ignored unless the witness was current. But node 0's own comparison of the disks ends when node 2
answers from its right disk, while its replicas still wait for node 1. In the control node 0 boots after node 2 is off."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, failed, judge, require


def check():
    with Machines(memory_mib=256) as cluster:
        cluster.settle()
        for node in 1, 2:
            cluster.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}", ignore=shutil.ignore_patterns("BALLAST"))
            cluster.processes[node].send_signal(signal.SIGCONT)
        cluster.write_sample()
        cluster.switch_off(0)
        keys = [f"later:{n}" for n in range(200)]
        cluster.client(1).insist("MSET", *[word for key in keys for word in (key, 1)])
        cluster.switch_off(1)
        if not CONTROL:
            cluster.start(0)
        time.sleep(3)
        cluster.switch_off(2)
        if CONTROL:
            cluster.start(0)
        for node in 1, 2:
            cluster.roll_back_volume(node, cluster.root / f"copy{node}")
        cluster.start(1, 2)
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            time.sleep(0.01)
            reply = cluster.client(0)("MGET", *keys)
            missing = 0 if failed(reply) else reply.count(None)
            if missing:
                time.sleep(3)
                verdict = cluster.status().get("verdict", "")
                require(False, f"a read missed {missing} of 200 acknowledged keys, and status says {verdict:.60}")


judge(check)
