# A clone lost commits while its shard was changing members

A voter that a clone had not asked could count the original during a change of members, and commits were lost, so votes now carry the incarnations, and a replica that learns of one gives up what it had counted.

**How it showed.** In three stories, a shard of A, B and C is about to promote the learner D.

- D is cloned while C is away, and A and B grant the claim. B elects C, which promotes the original and commits with it. The clone then elected A without those commits.
- B is cloned while D's promotion is logged and not yet applied, so D is not asked. The original and C elect D, while the clone elected A in the same term.
- The same, but D is elected just before the claim, and C has yet to hear that D votes. D committed with the original and C, and the clone elected A without those commits.

**The cause.** [Every voter must grant a claim](clone-among-five.md), but only the voters that the claimant knows of, and only if it votes itself. A witness told nobody else, so its vote or acceptance completed a majority with the original's.

**The fix.** A vote carries the numbers that its sender knows. So does an acceptance, if its sender is in a joint change or does not know its leader as a voter. [Now every acceptance does](lagging-witness.md).
A candidate that has the vote of a superseded voter steps down. So does a leader that has its acceptance of an entry that is not yet committed. The next attempt refuses the original.

**The tests** are in [`copies.rs`](../../../core/replication/tests/group/copies.rs): `a_voter_that_was_never_asked_does_not_promote_the_original_of_a_cloned_learner`, `a_newly_promoted_voter_that_was_never_asked_is_not_elected_by_an_original` and `nor_does_it_commit_with_the_original_if_it_was_elected_before_the_claim`.
The mutants are `vote_without_numbers`, `acceptance_without_numbers`, `counted_vote` and `counted_acceptance`.

**The wrong guesses** were argued, and not built. If a learner needed every voter, no dead node could be replaced. If a voter needed every learner, a dead learner would stop it.
Passing on the number below a claim, as [announcements do](announced-claim.md), would leave the original at work between the two claims. That proved harmless, and acceptances [now do so](accepted-claim.md).

**The cost.** A few bytes for each known number in a vote, and in acceptances during a change of members. A vote can outrun a claim, which costs it another round. A claim that meets an uncommitted acceptance costs an election. No format has changed.
