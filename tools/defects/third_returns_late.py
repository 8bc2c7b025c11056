"""Three nodes. Node 1's volume is snapshotted and runs on, so node 0 hears of its later writes. Node 0's process is stopped (no
reboot), node 2's volume is snapshotted, and 1 and 2 acknowledge a key on every shard. Both are rolled back and reboot, and node 0
starts some seconds after them. No read may miss those keys. A refusal is right.

docs/guarantees.md: if a majority is old, "Tallyport refuses wherever a node that it can reach can tell". docs/internals/restarts.md:
"two old disks cannot vouch for each other once any node that knows better has reached either".

Node 1 knew of its loss, but until its own next question to node 0 it went on granting node 2's claims as a credible witness.
That depends on which repeats its question first, so this is tried three times. The control rolls back only node 1."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, at_once, judge, require


def snapshot(cluster, node):
    cluster.stop(node, how=signal.SIGTERM)
    shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}", ignore=shutil.ignore_patterns("BALLAST"))
    cluster.start(node)
    time.sleep(1)
    for tag in cluster.tags:
        cluster.client(node).insist("SET", tag + "earlier", node)


def attempt(stagger):
    with Machines(memory_mib=256) as cluster:
        cluster.settle()
        snapshot(cluster, 1)
        cluster.settle()
        cluster.stop(0, how=signal.SIGTERM)
        snapshot(cluster, 2)
        keys = [tag + "later" for tag in cluster.tags]
        for key in keys:
            cluster.client(1).insist("SET", key, 1)
        cluster.switch_off(1, 2)
        for node in (1,) if CONTROL else (1, 2):
            cluster.roll_back_volume(node, cluster.root / f"copy{node}")
        cluster.start(2)
        time.sleep(stagger)
        cluster.start(1)
        time.sleep(6)
        cluster.start(0)
        for _ in range(2):
            time.sleep(3)
            missing = at_once(lambda key: cluster.client(0)("GET", key), keys).count(None)
            if missing:
                time.sleep(5)
                verdict = cluster.status().get("verdict", "")
                require(False, f"reads missed {missing} of {len(keys)} acknowledged keys, and status says {verdict:.60}")


def check():
    for stagger in 0, 0.3, 0.6:
        attempt(stagger)


judge(check)
