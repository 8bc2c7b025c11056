"""As in merge_drops_voters, but before the cluster grows, B and C reboot while A is down, and are rightly trusted. So
the lost map knows of a fork too, at a later place in the log than the one that comes later. Forks were ordered by
place, so the lost map's replicas prevailed (journal/bugs/old-disks/fork-from-older-copy.md). The control adds no nodes."""

import signal
import time

from lost_map_replaced import A, B, C
from merge_drops_voters import check
from power_cut_bad_disk import Machines
from rig import eventually, judge


def trust_current_disks(cluster):
    cluster.stuck_shards()
    time.sleep(1)
    cluster.stop(A, how=signal.SIGTERM)
    cluster.switch_off(B, C, how=signal.SIGTERM)
    cluster.start(B, C)
    time.sleep(3)
    for node in (B, C):
        cluster.command("trust-disk", via=node)
    eventually(20, lambda: cluster.stuck_shards(B), "with two rebooted nodes")
    cluster.start(A)
    cluster.settle()


judge(lambda: check(Machines, trust_current_disks))
