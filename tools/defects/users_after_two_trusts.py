"""As in lost_map_replaced, a deletion is lost with two old disks while A is down. B and C then reboot, and so have to
be trusted again, before A returns. Nobody has changed the users, so the deletion must take effect again. But a lost
table was taken only from the last fork (journal/bugs/access/users-after-two-trusts.md). The control rolls nothing back."""

import signal
import time

from lost_map_replaced import A, B, C, copy_two_disks, trust_the_copies
from power_cut_bad_disk import Machines
from rig import eventually, failed, judge


def check():
    with Machines(memory_mib=256) as cluster:
        cluster.client().insist("ACL", "SETUSER", "leaver", "on", ">s3cret", "~*", "+@all")
        copy_two_disks(cluster)
        cluster.client().insist("ACL", "DELUSER", "leaver")
        trust_the_copies(cluster)
        time.sleep(2)
        cluster.switch_off(B, C, how=signal.SIGTERM)
        cluster.start(B, C)
        time.sleep(3)
        for node in (B, C):
            cluster.command("trust-disk", via=node)
        eventually(20, lambda: cluster.stuck_shards(B), "after the second trust")
        time.sleep(2)
        cluster.start(A)
        time.sleep(3)

        def complaint():
            served = sum(not failed(cluster.client(node)("AUTH", "leaver", "s3cret")) for node in (A, B, C))
            return served and f"the deleted user logs in on {served} of 3 nodes"

        eventually(15, complaint, "once the node that knew of the deletion had returned")


judge(check)
