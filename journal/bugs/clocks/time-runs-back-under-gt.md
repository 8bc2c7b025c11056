# `TIME` ran back under `ZADD GT`

A score that falls with the time was raised by a script that had an earlier time.

**Who found it.** An independent model's test of clients and of programs written for the last release.

**How it showed.** A leaderboard broke ties by `points * 2^32 + (END - now)`. In 18 to 26 of 1,000 members, an earlier time replaced a later one.

**The cause.** The session [spared `ZADD GT`](timed-high-water-marks-conflict.md) its check, which is right only if the score rises with the time.

**The fix.** [The leader compares the times](../../decisions/time-in-scripts.md#fields-and-members) on every member that a script changes. That was done in `da9e905f`, for other bugs.

**The test.** `tools/defects/time_runs_back_under_gt.py`, and `a_script_runs_again_if_it_would_write_over_a_later_time_however_it_writes`.

**Wrong guesses.** None.

**The cost.** The check needs cluster version 2, so [the bug remains](time-runs-back-after-take.md#what-is-left) until the upgrade is finalized.
