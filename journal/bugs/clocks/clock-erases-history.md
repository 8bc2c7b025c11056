# History that a fast clock had dated was deleted at once

A page that was dated far ahead counted as old once the hybrid clock had leapt, and is now kept for a whole period from when that is noticed.

**How it showed.** In `tools/defects/clock_erases_history.py`, 50 trades commit under a fast clock and the node restarts. All were deleted.

**The cause.** So that a misdated page would not hold up all later deletions, it was judged by the hybrid clock alone.

**The fix.** Pages are dated by the agreed time. For one that is dated ahead all the same, the shard logs that every page so far was written by now, and counts the period from then. That adds a field to a stored row.
A leap of the hybrid clock between a commit and its `Resolve` also made the page seem a year old, with the same end. A page is now never dated before it is written.

**The test.** `what_a_fast_clock_commits_stays_in_history_when_the_hybrid_clock_leaps`, `a_page_that_is_dated_far_ahead_is_kept_for_the_retention_period_although_the_clock_leaps` and `a_commit_that_is_resolved_after_the_clock_has_leapt_does_not_seem_old`.

The wrong guesses and the cost are those of [the rule for wall clocks](clock-retention.md).
