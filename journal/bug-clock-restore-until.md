# One misdated commit emptied a restore

`restore --until` stopped at a commit that a fast clock had dated, and now such dates are neither given nor believed.

**How it showed.** In `tools/defects/clock_restore_until.py`, one commit is dated a year ahead. The restore had 0 of the 100 trades that followed, and reported success.

**The cause.** The restore ends before the first commit with a later date, and the date came from one clock.

**The fix.** Commits are dated by the agreed time. A backup may still hold wrong dates, if it is older than this fix or if only two clocks ran and they differed. So a date more than ten minutes after the backup's last checkpoint ends no restore.
If no rightly dated commit shows such a one to be early enough, the time is refused. A smaller error in such a backup is not noticed, since a backup keeps only its first and its latest checkpoint.

A slow clock at the first checkpoint also made a backup claim to cover times before it began. The period now begins at the latest that the time can have been.

**The test.** `a_misdated_commit_does_not_end_a_restore_early` and `a_slow_clock_at_the_first_checkpoint_does_not_widen_the_period`.

The wrong guesses and the cost are those of [the rule for wall clocks](bug-clock-retention.md).
