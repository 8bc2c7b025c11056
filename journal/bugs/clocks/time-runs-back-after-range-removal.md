# `TIME` ran back after a range of scores was removed

A script that removed members without naming them, and added its own, replaced a later time with an earlier one.

**Who found it.** An independent model's second attempt to break [the order of the time](../../decisions/time-in-scripts.md).

**How it showed.** With `ZREMRANGEBYSCORE`, `ZREMRANGEBYRANK` or `ZPOPMIN` before `ZADD`, a server read back an earlier time than it had stored.

**The cause.** Only members that a step names were checked.

**The fix.** Such a removal is ordered by its whole key.

**The test.** `tools/defects/time_runs_back_after_range_removal.py`.

**Wrong guesses.** That the removal of a range never replaces a stored time.

**The cost.** Timed scripts across shards that trimmed one sorted set took turns on it, which [cost most of their rate](timed-trims-conflict.md) until the leader made the check.
