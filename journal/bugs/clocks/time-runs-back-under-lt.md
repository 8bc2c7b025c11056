# `TIME` ran back under `ZADD LT`

A script that committed later lowered a stored time.

**Who found it.** An independent model's attempt to break [the fix for raised scores](timed-high-water-marks-conflict.md).

**How it showed.** Servers that noted when a player was first seen read back different times.

**The cause.** The test that spared `ZADD GT` spared `ZADD LT` too.

**The fix.** Only `GT` is spared.

**The test.** `tools/defects/time_runs_back_under_lt.py`.

**Wrong guesses.** None.

**The cost.** Scripts across shards that all lower one score take turns.
