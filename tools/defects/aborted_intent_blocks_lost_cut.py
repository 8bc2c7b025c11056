"""As intent_blocks_lost_cut, but the trade has failed its guard, so only its anchor can tell the shard how it has ended.
The shard has lost a second cut too, which would give away both of the trade's keys."""

from lost_cuts import check_trade_on_both_halves
from rig import judge

judge(lambda: check_trade_on_both_halves(commits=False, cuts=2))
