# `promote` believed a follower that had not noticed a recovery

A backup had ended, and `recover` took every shard of a standby back to one earlier checkpoint while `restore --follow` ran. `promote` then opened the standby without 100 of 100 payments, and said "that is all that the backup had". If only some shards went back, `promote` refused and advised running the follower, which was running and never caught them up.

**Who found it.** An independent model's test of the operator's tools.

**The cause.** The follower read the shards' checkpoints once, and learned of a loss only when it staged the next round. With no new checkpoint it went on counting cycles, which `promote` takes for proof that nothing is left.

**The fix.** Before it counts a cycle, the follower asks every shard where it is. If one has gone back, the follower stops, as it does when it sees a loss in a round, and its next run sends what was lost.

A recovery also takes back the first shard's count of cycles, so one count that was delayed across it could look like many cycles. That was found by reading the code. `promote` now waits until it has seen the count rise twice, since the second of those cycles must have begun after `promote` did.

**The cost.** The follower asks each shard one more question in each cycle, which is five a second while it is idle. `promote` waits one more cycle for a follower that starts after it. No format changed.

**The tests** are `tools/defects/promote_trusts_stale_follower.py`, `tools/defects/idle_follower_misses_loss.py` and the unit test `one_late_count_proves_nothing_however_far_a_recovery_has_taken_the_shard_back`. Each failed before the fix.

This left [a window after the wait](promote-misses-late-recovery.md), which has been closed since.
