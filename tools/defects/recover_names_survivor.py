"""Among three nodes, one's disk is replaced, and `status` says HEALTHY. Seconds later the other two are lost, and the survivor's
process restarts. `recover` is given the two lost nodes, as docs/runbook/lost-nodes.md says, and must rebuild the shards.
It must not say "no answer from" the very node on which it runs.

It would if the survivor's saved map still listed its predecessor, since `lost_nodes` (core/placement/src/quorum_recovery/poll.rs)
wants every silent member named. In the control the survivor does not restart."""

import shutil
import time

from rig import CONTROL, Cluster, judge, require


def check():
    with Cluster(shards=2, memory_mib=256) as cluster:
        cluster.settle()
        cluster.stop(1)
        shutil.rmtree(cluster.dir(1))
        cluster.start(1)
        time.sleep(3)
        cluster.settle()
        cluster.stop(0, 2)
        if not CONTROL:
            cluster.stop(1)
            cluster.start(1)
        time.sleep(4)
        done = cluster.command("recover", "--lost", f"{cluster.address(0)},{cluster.address(2)}", "--accept-data-loss", via=1)
        require(done.returncode == 0, f"on {cluster.address(1)}, recover said {done.stdout.strip().splitlines()[-1]!r}")


judge(check)
