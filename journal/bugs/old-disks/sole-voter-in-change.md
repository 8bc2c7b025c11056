# Witnesses vouched for a voter that had committed alone

An old disk of a voter that could commit alone was believed during a joint change, and lost commits, so it now waits as any only voter does.

**How it showed.** It was found by testing the claim that [any majority with an original includes a witness](lagging-witness.md), which is false of a majority of one.

- A shard grows from A to A, B and C, as it does when a cluster of one node gains more, or after `recover`. A commits a write alone in the same sync as the joint change. B and C hear that the change is committed, but do not get the write.
- A group shrinks to A. Only A learns that the joint change has ended, and commits alone. The planner seldom asks for this, if ever.

In both, A comes back on an older copy of its disk. B and C grant its claim, and a leader is elected without the write.

**The cause.** A replica counted as the only voter only if no list that it knew of named another, among the incoming or the outgoing voters.

**The fix.** Only the latest list counts. The answers are not enough if the replica is its only incoming voter, or if it is the only outgoing one and its own disk has yet to reach that change.
A disk that has applied the change holds all that was committed alone.

**The tests** are `nor_do_voters_that_are_joining_vouch_for_a_disk_from_when_it_was_the_only_voter` and `voters_that_are_leaving_do_not_vouch_for_one_that_may_be_the_only_voter_already` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutants are `growing_from_one` and `shrinking_to_one`.

**The wrong guess** was argued, and not built. If the only outgoing voter always waited, a sound founder that reboots while its cluster grows would need an operator.

**The cost.** An only voter's wait for `trust-disk` after a reboot now begins with the joint change that makes it so. No format has changed.

**What is open.** That wait stops a shard whose disks are all sound. Its expected failure is `a_voter_that_is_about_to_be_the_only_one_serves_again_after_a_reboot`, and seeds 201, 398, 1101 and 4078 of `faults_cost_only_time`, which are beyond the usual range, end in the same way. In each, the only incoming voter of a joint change has rebooted, and the seed passes if that voter's disk is trusted.
If a leaving voter holds the end of the change, no answer can show that the only voter did not commit alone. If none holds it, the wait could be ended, but an answer does not say which entries a witness holds, so that needs a new format. The same reboot a moment later would wait in any case.

**The two runs.** A is the only incoming voter, B and C have accepted the end of the change, and A's disk is snapshotted. In one run A reboots at once. In the other it hears their acceptances, commits a write alone, and reboots on the snapshot. All three then have the same disks, and only the first run may serve.
