"""A seventh node joins six, and its disk stops answering reads before it has been filled. Later one of the six dies. Its
replicas must be rebuilt on the five healthy nodes, so that the death of one more stops no shard (P67 and P147;
journal/bugs/cluster/unreading-newcomer-blocks-repair.md).

In the control the seventh node is killed at the same moment.
"""

from rig import judge
from sick_disk import HANGING_READS
from sick_newcomer import Growing, check_repair


class Unreading(Growing):
    source = HANGING_READS


judge(lambda: check_repair(Unreading, Unreading.write_sample))
