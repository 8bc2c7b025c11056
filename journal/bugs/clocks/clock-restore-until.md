# One misdated commit emptied a restore

`restore --until` stopped at a commit that a fast clock had dated, and now such dates are neither given nor believed.

**How it showed.** In `tools/defects/clock_restore_until.py`, one commit is dated a year ahead. The restore had 0 of the 100 trades that followed, and reported success.

**The cause.** The restore ends before the first commit with a later date, and the date came from one clock.

**The fix.** Commits are dated by the agreed time. If only two clocks run and they differ, the record says that its date is in doubt, which costs a byte. Such a commit ends no restore, and nor does one that is dated more than ten minutes after the backup's last checkpoint.
If no rightly dated commit shows such a one to be early enough, the time is refused. A smaller error in a backup from before this fix is not noticed.
The first version of the fix had no such mark, and `tools/defects/clock_dispute_until.py` lost 100 trades to a clock that was 15 seconds fast.

A slow clock at the first checkpoint also made a backup claim to cover times before it began. The period now begins at the latest that the time can have been.

**The test.** `a_misdated_commit_does_not_end_a_restore_early`, `a_backup_does_not_believe_a_date_from_clocks_in_dispute` and `a_slow_clock_at_the_first_checkpoint_does_not_widen_the_period`.

The wrong guesses and the cost are those of [the rule for wall clocks](clock-retention.md).
