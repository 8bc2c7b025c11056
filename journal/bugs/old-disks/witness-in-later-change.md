# A witness without rows stopped counting in the middle of a later change

A witness that gave up its rows for a snapshot of a joint change stopped counting, so an old disk could elect an old log, and a witness now counts in the middle of a later change too.

**How it showed.** It was found by reading the fix for [a witness without rows](witness-without-rows.md), and then scripted. A shard moves from A, B and C to A, C and D, unknown to B. A starts on a disk from before that, and D answers it before D has caught up.
The shard moves on to C, D and E, and C falls behind. C is offered a snapshot that was taken in the middle of a third change, gives up its rows, and answers A again. A and B elected a second leader, which lacked every commit since the first move.

**The cause.** A witness counts if it could be elected, or if it has [finished a change that the replica has not begun](demoted-witness.md). Without rows C could not be elected. And a joint membership was never taken as such a sign, although its outgoing voters are the result of a finished change.

**The fix.** A witness in a joint change counts if neither of its two lists of voters is one of the replica's own.

**The test** is `a_witness_that_gives_up_its_rows_for_a_snapshot_of_a_joint_change_still_counts` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `witness_in_later_change`.

**The cost.** It is that of the fix for a demoted witness, which now applies during a later change too. No format has changed.
