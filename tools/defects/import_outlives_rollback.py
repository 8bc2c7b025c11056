"""`import --follow` copies a trade into a cluster of three. Every node is then stopped, and started at its address on a snapshot of
its volume, from a clean stop before the import. The cluster serves, as it may. The import waits that out, and at the switch it exits
with 0 and says that "the cluster now has every key that Redis has". But the cluster has only the one key that was written since.
Redis still had all of it, and is what the operator now retires. The control restarts the nodes on their own disks.

Promise (P181): "If `import --follow` exits with 0, the cluster has every write that Redis took before the signal".
docs/operate/import.md: "It fails, and leaves the copy as it is, whenever it may have missed a change".

Cause: after its first round the import compares only the keys that Redis announces, and its one test of the cluster is `rebuild_id`
(shell/cli/src/import.rs:107). That is a sum over the shard map's cuts, which a return to older disks leaves the same. A continuous
backup and a cursor of the feed both notice this very fault, by their seals."""

import time

from backups import restart_all
from lost_imports import switch, trade
from old_redis import Import, Redis
from rig import CONTROL, PORT, Cluster, judge, require


def check():
    with Cluster(3, 3, 512) as cluster, Redis(PORT + 40) as redis:
        cluster.settle()
        restart_all(cluster, copy_to="snapshots")
        cluster.settle()
        redis("MSET", "wallet", 100, "sword", 1)
        with Import(cluster, redis.url(), "--follow") as follower:
            follower.wait_until_following()
            trade(cluster, redis)
            time.sleep(1)
            restart_all(cluster, copy_from=None if CONTROL else "snapshots")
            code = switch(cluster, redis, follower)
            require(code == 0 or not CONTROL, f"a mere restart ended it with: {follower.last_line()}")


judge(check)
