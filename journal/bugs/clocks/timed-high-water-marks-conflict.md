# Scripts that only raised one score took turns

`ZADD GT` of the time on a shared member fell to a tenth of its rate.

**Who found it.** An independent model's second attempt to break [the order of the time](../../decisions/time-in-scripts.md).

**How it showed.** Among 600 callers, 25 to 45% of the requests were refused.

**The cause.** [The fix for removals](time-runs-back-after-removal.md) checked every score that `ZADD` names, although the check of the removal is enough.

**The fix.** `ZADD GT` is not checked, as before.

**The test.** `tools/defects/timed_high_water_marks_conflict.py`.

**Wrong guesses.** None.

**The cost.** None.
