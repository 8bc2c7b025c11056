"""Machines are replaced in turn. One of six goes for good, and a new one starts at a new address. Its /ready rightly says
503. Balancing gives it some replicas, and then its process is restarted, as a start-up probe or a change of settings does.
Now it says 200, though nothing of the old machine's has been rebuilt. Every node is ready, so the next machine is removed,
and the shards that the two shared have lost their majority for good.

docs/operate/monitoring.md (P72, P111): an orchestrator "may stop the next one when every node's `/ready` says 200", and "A new
machine at a new address therefore becomes ready only when the replicas of the machine that it replaces have been rebuilt".

Cause: `is_newcomer` lasts for one run only (core/placement/src/status/readiness.rs). The control leaves out the restart."""

import signal

from replacements import NEW, is_ready_within, replace_two
from rig import CONTROL, judge, require


def restart(cluster, _):
    require(not is_ready_within(cluster, 15), "the new node was ready before any restart")
    if not CONTROL:
        cluster.stop(NEW, how=signal.SIGTERM)
        cluster.start(NEW)


judge(lambda: replace_two(restart))
