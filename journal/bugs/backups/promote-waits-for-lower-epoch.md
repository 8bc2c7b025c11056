# `promote` ignored the follower that came after a recovery

[An earlier fix](promote-trusts-stale-follower.md) made `promote` heed only counts above the highest that it had seen, and a recovery can take the epoch back.

**Who found it.** An independent model's test of [the fix for rivals](promote-waits-for-rivals.md).

**How it showed.** `recover` ran while `promote` waited. The next follower brought everything, and `promote` still waited 45 seconds later.

**The cause.** That follower's epoch was lower than one that `promote` had seen, so none of its counts was heeded, yet each counted as getting on.

**The fix.** When the count falls, `promote` begins to count again from there.

**The test.** `tools/defects/promote_waits_for_lower_epoch.py`, and a case of the unit test `a_count_that_lands_after_a_recovery_does_not_vouch_for_the_checkpoint_beside_it`.

**Wrong guesses.** None.

**The cost.** None.
