"""As import_outlives_recovery, but the nodes and `recover` are those of DEFECTS_PREVIOUS, and only the import is new.
It exits with 0, without the trade. The control keeps the survivor running.

Promise (P181): "If `import --follow` exits with 0, the cluster has every write that Redis took before the signal".

Cause: a node of 0.2.0 has no `rebuild_id`, and the import takes that for no change (shell/cli/src/import.rs:107)."""

import os

import rig
from lost_imports import recover_without_trade, switch
from old_redis import Import, Redis
from rig import PORT, Cluster, Skipped, judge


def check():
    if "DEFECTS_PREVIOUS" not in os.environ:
        raise Skipped("needs the previous release's binary in DEFECTS_PREVIOUS")
    rig.BINARY = os.environ["DEFECTS_PREVIOUS"]
    with Cluster(3, 3, 512) as cluster, Redis(PORT + 40) as redis:
        cluster.settle()
        redis("MSET", "wallet", 100, "sword", 1)
        with Import(cluster, redis.url(), "--follow") as follower:
            follower.wait_until_following()
            recover_without_trade(cluster, redis)
            switch(cluster, redis, follower, admissions=(1, 3))


judge(check)
