"""Among five nodes, two of one shard are killed, and `recover` declares them lost. The shard acknowledges a new value.
Then its survivor stops, the other two nodes are paused, and the lost nodes start. They are a majority of the shard
as it was, and have their evidence, but the shard map has not let them start. They must not serve the old value, nor
acknowledge a write. The control leaves them stopped."""

import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, failed, judge, require


def check():
    with Machines(size=5, shards=5, memory_mib=256) as cluster:
        cluster.settle()
        key = cluster.tags[0] + "gold"
        survivor, *lost = cluster.locate(key)[2]
        others = [node for node in range(5) if node != survivor and node not in lost]
        cluster.client(survivor).insist("SET", key, "old")
        cluster.stop(*lost)
        names = ",".join(map(cluster.address, lost))
        done = cluster.command("recover", "--lost", names, "--accept-data-loss", via=survivor)
        require(done.returncode == 0, f"recover failed: {done.stdout.strip()}")
        cluster.client(survivor).insist("SET", key, "new")

        cluster.stop(survivor)
        for node in others:
            cluster.processes[node].send_signal(signal.SIGSTOP)
        if not CONTROL:
            cluster.start(*lost)
        time.sleep(3)
        for node in lost:
            reply = cluster.client(node)("GET", key)
            require(failed(reply), f"a lost node serves {reply!r}")
        require(failed(cluster.client(lost[0])("SET", key, "other")), "a lost node acknowledges a write")


judge(check)
