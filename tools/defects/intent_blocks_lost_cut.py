"""A recovery takes a shard back to before its cut, and to the open intent of a committed trade that writes on both halves. The shard
must serve again, and the trade must be whole although its anchor has forgotten it (P80; journal/bugs/recovery/intent-blocks-lost-cut.md).

The control writes only keys that the shard keeps."""

from lost_cuts import check_trade_on_both_halves
from rig import judge

judge(lambda: check_trade_on_both_halves(commits=True, cuts=1))
