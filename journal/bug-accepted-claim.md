# Acceptances outran every claim during a change of members

A rebooted replica with a slow link to a leader that was leaving claimed for ever, since acceptances told that leader of each claim first, so they now tell only a leader that has just been promoted.

**How it showed.** A shard is moving from A, B and C to B, C and D, under load, and A leads. C reboots, and its messages to and from A take 100 ms. B and D are slow, or otherwise unfit to lead.
A waited for a replica that could take over and end the joint change, and C stayed silent for as long as the writes went on. One more fault would have stopped the shard.

**The cause.** Since [the fix for a clone beside a promotion](bug-clone-beside-promotion.md), every acceptance in a joint change carried the numbers. B granted C's claim and told A, which then found the number taken and refused it. So it went with each higher claim.

**The fix.** An acceptance carries the numbers only to a leader that was no voter before the change. No other needs them. A claimant that votes asks all of those voters itself.
One that does not asks the current leader and its majority, and any later leader hears of the claim with a vote.
A leader that has just been promoted ends the joint change at once, so its acceptances do not go on outrunning claims.

**The test.** `a_replica_far_from_a_leader_that_cannot_leave_takes_part_again_after_a_reboot` in [`copies.rs`](../core/replication/tests/group/copies.rs). The mutant is `acceptance_outruns_claim`.

**The wrong guesses.** The earlier fix took a joint change to be brief, so that an outrun claim would cost only another round.

**The cost.** None.
