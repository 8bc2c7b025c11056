"""Of nine nodes, three that hold the shard map's majority are down. Two processes of another shard are in a crash loop: they
are killed together a few times, a little over a second after each start. No machine reboots, and no disk is touched. They then
stay up, the shard's third node dies, and the map's nodes return. Two of the shard's three replicas run, so it must serve.

docs/guarantees.md: "With one node dead, a restarted *process* serves at once". 12fce2c3 serves here.

Cause: `is_as_if_paused` (core/replication/src/disk_verification.rs) now lets both claim after a second. `Recovery::claim` takes
`has_evidence`, so `Group::write` (group/persisting.rs) records no evidence until a leader has been elected and the replica is
verified. Two that are killed in that time have lost it for good: neither is as if paused any more, so they wait for the map
although the third runs, and for an operator once it has died. Before, they made no claim, and so kept their evidence.

In the control, each process lives for two seconds longer."""

import time

from power_cut_bad_disk import Machines
from rig import CONTROL, SetUpFailed, eventually, judge

THIRD, PAIR, MAP = 3, (4, 5), (6, 7, 8)


def check():
    with Machines(size=9, shards=9, memory_mib=256) as cluster:
        cluster.settle()
        cluster.stop(*MAP)
        time.sleep(3)
        if "map" not in cluster.status(THIRD).get("verdict", ""):
            raise SetUpFailed("the shard map is on other nodes")
        for life in 1.1, 1.2, 1.3, 1.4, 1.5, 1.15, 1.25, 1.35, 5:
            cluster.stop(*PAIR)
            cluster.start(*PAIR)
            time.sleep(life + 2 * CONTROL)
        cluster.stop(THIRD)
        cluster.start(*MAP)
        eventually(20, lambda: cluster.stuck_shards(PAIR[0]), "with one node dead, after restarts of processes only")


judge(check)
