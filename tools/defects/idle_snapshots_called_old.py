"""Seven nodes are idle, and no client is connected. Two nodes of a shard that do not vote in the shard map have snapshots taken
of their volumes. Twelve seconds later they reboot on those, which lack no entry, vote or row. Their shards must serve.

Promise 4: a majority runs.

The planner saves the nodes' `sync_seq` every five seconds, which is an entry. The others hear its counts, and store them.
If that raised their `sync_seq`, the planner would call the snapshots old
(`is_ahead_of` in core/placement/src/planner/liveness.rs). In the control they reboot on their own disks."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, SetUpFailed, eventually, failed, judge

PAIR, OUTSIDER = (1, 2), 3


def check():
    with Machines(size=7, shards=7, memory_mib=256) as cluster:
        cluster.settle()
        key = cluster.tags[0] + "key"
        if not set(PAIR) <= set(cluster.locate(key)[2]):
            raise SetUpFailed("the shard is on other nodes")
        cluster.client().insist("SET", key, 1)
        time.sleep(10)
        for node in PAIR:
            cluster.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}", ignore=shutil.ignore_patterns("BALLAST"))
            cluster.processes[node].send_signal(signal.SIGCONT)
        time.sleep(12)
        cluster.switch_off(*PAIR)
        for node in () if CONTROL else PAIR:
            cluster.roll_back_volume(node, cluster.root / f"copy{node}")
        cluster.start(*PAIR)
        time.sleep(1)

        def unserved():
            return failed(cluster.client(OUTSIDER)("GET", key)) and f"status says {cluster.status(OUTSIDER).get('verdict')!s:.170}"

        eventually(15, unserved, "on snapshots that lack nothing")


judge(check)
