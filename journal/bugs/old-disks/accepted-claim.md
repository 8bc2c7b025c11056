# Acceptances outran every claim during a change of members

A rebooted replica with a slow link to a leader that was leaving claimed for as long as writes went on, since acceptances told that leader of each claim first, so they now pass on the number below a claim.

**How it showed.** A shard is moving from A, B and C to B, C and D, under load, and A leads. C reboots, and its messages to and from A take 100 ms. B and D are slow, or otherwise unfit to lead.
A waited for a replica that could take over and end the joint change, and C stayed silent for as long as the writes went on. One more fault would have stopped the shard.

**The cause.** Since [the fix for a clone beside a promotion](clone-beside-promotion.md), every acceptance in a joint change has carried the numbers. B granted C's claim and told A, which then found the number taken and refused it. So it went with each higher claim.

**A fix that was undone.** Acceptances carried the numbers only to a leader that was no voter before the change, on the ground that a claimant asks all the others itself. But it does not ask a leaving voter once it knows that the change has ended.
That voter could be elected under the joint membership, commit with a clone's original, and lose that commit. `a_leaving_voter_that_was_never_asked_does_not_commit_with_the_original` shows this, and passes now.

**The fix.** For a number that it has granted and has yet to see in use, an acceptance names the number below, as [an announcement does](announced-claim.md). So no claim finds its own number taken.

That is safe because a replica [claims twice](commit-between-grants.md), and goes by the second answers. What a witness accepted before its second grant is in the log that it reports. What it accepts afterwards names the first claim, which is already above the original's number.

**The tests.** `a_replica_far_from_a_leader_that_cannot_leave_takes_part_again_after_a_reboot` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `accepted_claim`.
Of 20,000 random stories of reboots on slow links during a change of members, 25 left a replica silent without the fix, and none with it.

**The wrong guess.** This fix had been argued before, and dropped because it leaves the original at work between the two claims. It does, but the second answers hold all that the original did then.

**The cost.** None. No format has changed.
