"""As in killed_beside_snapshot, but A returns without its engine's manifest. Its log still has the only copy of the
last write. A must rejoin and keep those files, and status must say so. They were deleted from the quarantine once the
cluster was healthy (journal/bugs/old-disks/unusable-witness.md)."""

import time

from killed_at_once import unmonitored
from power_cut_bad_disk import Machines
from rig import CONTROL, eventually, judge, require
from set_aside_fails import A, B, lose_a_write, lost


def unkept(cluster):
    status = cluster.status(B)
    files = cluster.dir(A).glob("set-aside/*.dir/lost-writes.txt")
    if not any('SET "last" "1"' in file.read_text().splitlines() for file in files):
        return f"the last acknowledged key is not set aside, and status says {status.get('verdict')!r}"
    if cluster.address(A) not in status.get("verdict", "").partition("SET ASIDE")[2] or not status.get("healthy"):
        return f"status says {status.get('verdict')!r}"
    return unmonitored(cluster, status)


def check():
    with Machines() as cluster:
        lose_a_write(cluster)
        if CONTROL:
            cluster.start(A)
            time.sleep(20)
            return require(not (seen := lost(cluster)), seen)
        for file in cluster.dir(A).glob("engine/MANIFEST-*"):
            file.unlink()
        cluster.start(A)
        time.sleep(20)
        eventually(40, lambda: unkept(cluster), "after A has rejoined")
        cluster.stop(A)
        cluster.start(A)
        eventually(20, lambda: unkept(cluster), "after a restart")


judge(check)
