# `promote` missed a recovery that came after its wait

`promote` remembered only that the follower had finished, and it now compares the checkpoint that it opens with the one at which the follower finished.

**Who found it.** It was argued from the code, during [the fix before](promote-trusts-stale-follower.md).

**How it showed.** `promote` was paused just before its fence, and `recover` took every shard of the standby back to one earlier checkpoint. `promote` then opened the standby without 100 of 100 payments, and said "that is all that the backup had".

**The cause.** The wait returned a boolean, which a later recovery made false without anybody noticing.

**The fix.** The wait returns the checkpoint that the first shard had beside the follower's second count. `promote` says that the standby has everything only if it opens at that checkpoint or a later one. Otherwise it says that the backup may have more.

That alone would leave the same mistake one step earlier. The follower checks the shards and then sends its count, so a count can land after a recovery, beside an earlier checkpoint than it was sent for. But that follower's next check fails, and it counts no more. So `promote` believes the checkpoint only once it has seen a further count from the same follower. A count that named its checkpoint would save that cycle, but needs a new order and a gate.

**The cost.** `promote` waits for one more cycle of the follower, which takes 0.2 seconds when that is idle. No format changed.

**The tests** are `tools/defects/promote_misses_late_recovery.py`, which failed before the fix, and the unit test `a_count_that_lands_after_a_recovery_does_not_vouch_for_the_checkpoint_beside_it`. An independent model's test has since shown the late count on real processes, before the fix and not after it. The two older unit tests of the wait were each given the further count.
