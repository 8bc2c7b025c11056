"""All three machines lose power, and all come back, but one node's files have been replaced by a copy. Every shard must
serve, since docs/guarantees.md says "After a power cut, the cluster recovers by itself when all its nodes are back".
They wait for `trust-disk`, because this looks like a move of two nodes of which one is a clone
(journal/bugs/old-disks/power-cut-new-address.md). In the control nothing is copied."""

import shutil

from power_cut_bad_disk import outage
from rig import judge, require


def copied(directory):
    shutil.copytree(directory.rename(f"{directory}.original"), directory)


judge(lambda: require(not (seen := outage(copied)), seen))
