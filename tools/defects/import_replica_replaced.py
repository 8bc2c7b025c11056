"""As import_replicas_share_address, but the operator makes up for the promoted replica: a new one joins the old master from
behind the same address. The import has seen two replicas, then one for five seconds, and then two. It exits with 0 without the
writes that the promoted one took. The control starts no new replica.

Promise (docs/operate/import.md): "The import fails if such a replica has left". P181, N33.

Cause: `await_replicas` (shell/cli/src/import/source.rs) compares counts only at the end, and a fall is not remembered."""

import time

from old_redis import wait_for
from promoted_replicas import REPLICA, import_across_promotion, start_replica
from rig import CONTROL, judge


def replace(cluster, master):
    time.sleep(5)
    if not CONTROL:
        start_replica(cluster, "127.0.0.4", REPLICA)
        wait_for(30, lambda: master("WAIT", 2, 500) == 2, "the new replica to catch up")


judge(lambda: import_across_promotion(REPLICA, replace))
