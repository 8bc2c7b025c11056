"""Two disks are copied. Twice, a node is rightly trusted after a reboot. Then the copies are trusted, and delete a user.
The third node returns from the other history. It must not let that user in, must say why it stops, and must keep its
files. On an empty directory it must serve again (journal/bugs/old-disks/leaps-outrun-time.md). The control leaves out
the two reboots, and the third node then rejoins by itself."""

import shutil
import signal
import time

import lost_map_replaced
from lost_map_replaced import A, B, C, copy_two_disks, trust_the_copies
from power_cut_bad_disk import Machines
from rig import CONTROL, brief, eventually, failed, judge, require

lost_map_replaced.CONTROL = False


def check():
    with Machines(memory_mib=256) as cluster:
        cluster.client().insist("ACL", "SETUSER", "leaver", "on", ">s3cret", "~*", "+@all")
        copy_two_disks(cluster)
        for _ in range(0 if CONTROL else 2):
            cluster.stop(A, how=signal.SIGTERM)
            cluster.switch_off(B, how=signal.SIGTERM)
            cluster.start(B)
            time.sleep(3)
            cluster.command("trust-disk", via=B)
            eventually(20, lambda: cluster.stuck_shards(B), "with a current disk trusted")
            cluster.start(A)
            cluster.settle()
        trust_the_copies(cluster)
        cluster.client(B).insist("ACL", "DELUSER", "leaver")
        cluster.start(A)
        if not CONTROL:
            eventually(20, lambda: cluster.processes[A].poll() is None and "it still runs", "with two histories")
            require("ANOTHER HISTORY" in cluster.log(A).splitlines()[-1], "the node does not say why it stops")
            require((cluster.dir(A) / "log").exists(), "the node has given up its files")
            cluster.stop(A)
            shutil.rmtree(cluster.dir(A))
            cluster.start(A)

        def complaint():
            reply = cluster.client(A)("GET", "key")
            return failed(reply) and f"it answers {brief(reply)}"

        eventually(20, complaint, "once the third node had returned")
        served = sum(not failed(cluster.client(node)("AUTH", "leaver", "s3cret")) for node in (A, B, C))
        require(not served, f"the deleted user logs in on {served} of 3 nodes")


judge(check)
