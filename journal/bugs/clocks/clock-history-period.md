# One fast clock erased history when the period was set

Setting history's period moved its cutoff by the leader's own clock, and now moves it by the time that a majority of clocks have reached.

**How it showed.** In `tools/defects/clock_history_period.py`, a node restarts a year fast and the period is lengthened. All 50 trades were deleted.

**The cause.** A page had to be old by both the wall clock and the hybrid clock. A restart starts the hybrid clock at the wall time, so those were one clock.

**The fix.** The cutoff follows the agreed time. The hybrid clock still leaps at such a restart, but it can only delay a deletion.

**The test.** `a_fast_clock_erases_no_history_when_the_period_is_set`.

The wrong guesses and the cost are those of [the rule for wall clocks](clock-retention.md).
