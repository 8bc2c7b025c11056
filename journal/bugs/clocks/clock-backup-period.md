# A wrong clock spoilt the period of a backup for good

The time from which a backup can be restored was fixed at its first checkpoint, and came from the slowest leader.

**How it showed.** In `tools/defects/clock_backup_period.py`, one node is down and another's clock is a year fast when a continuous backup begins. After the clock had been put right, `restore --until` still refused every time, since the period began next year.

**The cause.** The period [begins at the latest that the time can have been](clock-restore-until.md), and nothing revised that.
It could also begin too early, so that a restore held commits from after its time. Of the leaders' limits the earliest was taken, though a leader that has slept names too early a one, and one that had read no other clock named its own clock's time.

**The fix.** The latest of the leaders' limits is taken, and a leader without a second clock names none. Each later checkpoint brings the start back to its own limit, if that is earlier.

**The tests.** `a_fast_clock_at_the_first_checkpoint_does_not_keep_the_period_empty`, `one_leader_that_has_slept_does_not_widen_the_period` and `a_leader_that_has_read_no_other_clock_tells_a_backup_of_no_limit_to_the_time`.

**Wrong guesses.** None.

**The cost.** If some leader has no second clock at the first checkpoint, the period begins only at the first at which all have one. A restore without `--until` is not affected.
