"""A promoted standby splits, and a recovery takes the old shard back to a round that is staged and not applied. After `promote`,
DBSIZE must count each key once, and FLUSHALL must empty the cluster (journal/bugs/backups/standby-round-outlives-cut.md).

The control has the same damage, and splits only after the second `promote`."""

from lost_cuts import check_round_across_cut
from rig import judge

judge(lambda: check_round_across_cut(child_loses_copy=False))
