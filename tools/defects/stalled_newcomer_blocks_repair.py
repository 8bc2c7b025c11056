"""A seventh node joins six, and its disk hangs before it has been filled. It has no vote, so that should harm nothing.
Later one of the six dies. Its replicas must be rebuilt on the five healthy nodes, so that the death of one more stops no
shard (P67 and P147; journal/bugs/cluster/stalled-newcomer-blocks-repair.md).

In the control the seventh node is killed at the same moment.
"""

from rig import judge
from sick_newcomer import Growing, check_repair

judge(lambda: check_repair(Growing, Growing.settle))
