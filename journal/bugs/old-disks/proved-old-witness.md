# A disk that was proved old still vouched for another

A node that a leader had proved old answered as if it had merely rebooted, so a second old disk took part on its word; the proof now counts as a known rollback.

**How it showed.** In `tools/defects/proved_old_witness.py`, B and C acknowledge 200 keys while A is down. B goes back to a copy and reboots, and C proves it old. C then goes back and reboots too, and A returns. A read missed all 200 keys.

**The cause.** Only the machine's own finding made a replica [call itself rolled back](known-rollbacks.md). A leader's or the planner's did not, and a replica that was proved old went on answering on purpose, so that one that had rebooted need not wait.

**The fix.** A replica that is proved old records that it was rolled back, and answers nobody. Its node opens the files again as rolled back, whether a leader or the planner gave the proof, so every other replica on the disk records it too.
The mark is in the files, so it outlasts a reboot, and is gone when the right disk is put back. One old disk beside two that are running is still replaced with no operator.
When both the old disk and a rebooted one wait, `status` names the rebooted one as the disk to trust.

**The tests.** `a_replica_that_is_proved_old_vouches_for_no_second_old_disk` in [`copies.rs`](../../../core/replication/tests/group/copies.rs), and `files_that_are_proved_old_open_again_as_rolled_back_and_damaged_ones_do_not` in the server crate.
The simulator's machines open their files in the same way. The mutant is `proved_old_witness`.

**Wrong guesses.** The bug was first left open, because `a_replica_that_is_proved_old_still_answers_one_that_has_rebooted` demanded the opposite. But every disk and message is the same whether the rebooted replica's disk is current or old, so no design both serves in the one case and is right in the other.
A leader's answer does not settle it, since the two old disks may have elected a successor and forgotten that. The test became `a_replica_that_reboots_beside_one_that_is_proved_old_waits_for_the_right_disk_or_an_operator`, and its twin among the process tests now follows the advice of `status`.

**What it cost.** Availability. A replica that reboots while another of its shard is known to be old, and has yet to be replaced or catch up, waits for the right disk or for `trust-disk`, as it would beside an empty disk.
So does a shard after a power cut with one old disk, if that disk is proved old before the shard's other replicas have had its answer.

**What no design can catch.** Two old disks on rebooted machines, if neither has been proved old. A crash between the proof and the write that records it leaves a replica in that state too.
