"""As in killed_beside_snapshot, but A returns without its engine's manifest. Its log still has the only copy of the
last write, and should be kept. A node whose files are unusable reads nothing from them, so it cannot tell, and they
are deleted from the quarantine once the cluster is healthy (journal/bug-unusable-witness.md)."""

import time

from power_cut_bad_disk import Machines
from rig import CONTROL, judge, require
from set_aside_fails import A, lose_a_write, lost


def check():
    with Machines() as cluster:
        lose_a_write(cluster)
        if not CONTROL:
            for file in cluster.dir(A).glob("engine/MANIFEST-*"):
                file.unlink()
        cluster.start(A)
        time.sleep(20)
        if not any(cluster.dir(A).glob("quarantine/*/log")):
            require(not (seen := lost(cluster)), seen)


judge(check)
