# `TIME` ran back in a stamp that was removed and added again

A removal and an add were each unordered, and together they replaced a later time with an earlier one.

**Who found it.** An independent model's attempt to break [the fix for the order of the time](time-runs-back-across-shards.md).

**How it showed.** `HDEL` with `HINCRBY`, and `ZREM` with `ZADD GT`, left times that were earlier than ones that had been stored.

**The cause.** Only plain overwrites were read before the time.

**The fix.** So are the fields and members that a script removes, and every score that `ZADD` names.

**The test.** `tools/defects/time_runs_back_after_removal.py`.

**Wrong guesses.** That a step which stores no time cannot take one back.

**The cost.** The check of `ZADD GT` was needless and [costly](timed-high-water-marks-conflict.md), and has been taken out.
