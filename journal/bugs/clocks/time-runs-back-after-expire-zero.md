# `TIME` runs back in a key that a lifetime has deleted

This bug is open, and the last release has it too.

**Who found it.** An independent model's attempt to break [the ordering of removed ranges](time-runs-back-after-range-removal.md).

**How it showed.** Scripts across shards deleted a sorted set with `EXPIRE key 0`, and stored `TIME` in it. In 6 to 8% of the calls an earlier time replaced a later one.

**The cause.** No change of a lifetime is ordered, even one that deletes its key at once.

**The fix.** None has been tried, for lack of time. [One design](time-runs-back-after-take.md) would cover it.

**The test.** `tools/defects/time_runs_back_after_expire_zero.py` is expected to fail.

**Wrong guesses.** None.

**The cost.** None.
