"""Three machines with local disks are replaced one at a time, as a cloud's instance refresh does it: each is stopped once
its predecessor's /ready says 200. That is the only check of a node's fitness that an orchestrator can make over HTTP, and
docs/operate/monitoring.md has orchestrators ask it. No acknowledged key may be lost, so an empty node must not be ready yet.
A probe that judged a node only by the shards that it holds would pass as soon as it had joined, even with no leader for any
shard. A low --copy-rate stands in for a large node. The control waits for HEALTHY, as the runbook says."""

import os
import shutil
import signal

from ready_before_copy import Probed
from rig import CONTROL, eventually, judge


def check():
    with Probed(memory_mib=256) as cluster:
        cluster.write_sample()
        client = cluster.client()
        for batch in range(400):
            client.insist("MSET", *[word for n in range(200) for word in (f"{{{batch}}}{n}", os.urandom(1000))])
        for node in range(3):
            cluster.stop(node, how=signal.SIGTERM)
            shutil.rmtree(cluster.dir(node))
            cluster.start(node)
            if node < 2:
                eventually(60, lambda node=node: cluster.unready(node) or CONTROL and cluster.unhealthy(node), "replacing")
        eventually(20, cluster.unserved, "after three replacements that each waited for /ready")


judge(check)
