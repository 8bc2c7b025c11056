"""As standby_round_outlives_cut, but the new shard loses its copy too. It is filled again, and must get its part of the staged round."""

from lost_cuts import check_round_across_cut
from rig import judge

judge(lambda: check_round_across_cut(child_loses_copy=True))
