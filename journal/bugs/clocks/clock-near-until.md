# A clock that was under two seconds fast hid trades from a restore

Two clocks that were up to two seconds apart counted as agreed, so a restore believed dates that were that much too late.

**How it showed.** In `tools/defects/clock_near_until.py`, one node is down and another's clock is 1.8 seconds fast. A restore had 81 of the 135 trades from before its time, and reported success.

**The cause.** A commit is dated by the later of two clocks, and its date was [in doubt](clock-restore-until.md) only if they were more than two seconds apart.

**The fix.** The date is in doubt if they are more than half a second apart.

**The test.** `a_backup_does_not_believe_a_date_from_clocks_that_are_a_second_apart`.

**Wrong guesses.** None.

**What remains.** No reading of another clock is exact, so some margin is needed. It has since been [narrowed to 150 ms](clock-cut-until.md).

**The cost.** A restore refuses the times at which only two clocks ran and were from half a second to two seconds apart.
