"""A has the only copy of a write that it knows to be committed, and has been replaced by the time that its files
return. It exits as DIVERGED, and must do so whenever it is started again. Its request to set entries aside made a
write to the log that held no job, so the next start took the log for damaged, and the files were deleted
(journal/bugs/old-disks/set-aside-damages-log.md). The control starts it once."""

import time

from power_cut_bad_disk import Machines
from rig import CONTROL, judge, require
from set_aside_fails import A, forget, lose_a_write, lost


def check():
    with Machines() as cluster:
        lose_a_write(cluster, pause=1)
        forget(cluster)
        for start in range(1, 2 if CONTROL else 4):
            cluster.start(A)
            time.sleep(10)
            require(not (seen := lost(cluster)), f"at start {start}: {seen}")
            cluster.stop(A)


judge(check)
