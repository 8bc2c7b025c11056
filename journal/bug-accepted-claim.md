# Acceptances outran every claim during a change of members

A rebooted replica with a slow link to a leader that is leaving claims for as long as writes go on, since acceptances tell that leader of each claim first; this is open.

**How it showed.** A shard is moving from A, B and C to B, C and D, under load, and A leads. C reboots, and its messages to and from A take 100 ms. B and D are slow, or otherwise unfit to lead.
A waited for a replica that could take over and end the joint change, and C stayed silent for as long as the writes went on. One more fault would have stopped the shard.

**The cause.** Since [the fix for a clone beside a promotion](bug-clone-beside-promotion.md), every acceptance in a joint change has carried the numbers. B granted C's claim and told A, which then found the number taken and refused it. So it went with each higher claim.

**A fix that was undone.** Acceptances carried the numbers only to a leader that was no voter before the change, on the ground that a claimant asks all the others itself. But it does not ask a leaving voter once it knows that the change has ended.
That voter could be elected under the joint membership, commit with a clone's original, and lose that commit. `a_leaving_voter_that_was_never_asked_does_not_commit_with_the_original` shows this, and passes now.

**What is left to try.** An acceptance could also carry the numbers to a leaving leader while its sender holds an unapplied change of members. That passed both tests, but has not been examined further.
It is also not known whether a witness that has yet to apply the joint change can hide a claim from such a leader.

**The test** is `a_replica_far_from_a_leader_that_cannot_leave_takes_part_again_after_a_reboot` in [`copies.rs`](../core/replication/tests/group/copies.rs), which is expected to fail.
