# A joint change ended for a voter that had missed a claim

A voter that had witnessed no claim could end a joint change without recording the clone's number, and then elect an old log with the original, so the numbers now go with all news of a commit, and are recorded first.

**How it showed.** The [search among clones](../../decisions/clone-search.md) found it in story 13,707 of seed 3. A shard is moving from A, B and C to A, C and D. D leads, and has the end of the joint change in its log. B and C do not know that the change has begun.
A clone of A claims from B and C alone. The end of the change commits, D applies it, and the clone commits more with C. Then D and the original of A elect a leader without those commits.

**The cause.** Once the change has ended, D and the original are a majority, and it has none of the claim's witnesses. An entry that changes the membership carries the numbers, but D had this one from before the claim. There were two ways for D to miss the number.
As a leader it heard of it in an acceptance, but its log was stalled, and after a crash its engine had the new membership and its record lacked the number. As a follower it heard of the commit in a message that carried no numbers.

**The fix.** Appends, heartbeats, requests for votes and their answers now carry the numbers, since each has a commit index. Like acceptances, they name [the number below a claim](accepted-claim.md) that is under way. No change of membership is applied, and no snapshot is fetched, while a number has yet to be durable.

**The tests** are `a_voter_that_witnessed_no_claim_records_it_before_it_ends_a_joint_change` and `and_it_hears_of_that_claim_from_whoever_tells_it_that_the_change_has_ended` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutants are `numbers_before_change` and `commit_without_numbers`.
The rule for snapshots was found by argument, so its test shows only that the fetch waits. That is `nor_does_a_snapshot_bring_a_new_membership_before_its_numbers_are_recorded`, with the mutant `numbers_before_snapshot`.
The first fix left out the answer that calls a snapshot outdated, which has a commit index too. No story is known in which that loses a commit, so `a_follower_that_calls_a_snapshot_outdated_sends_the_numbers_with_its_commit` shows only that it now has them.

**The wrong guess** was argued, and not built. A claimant could ask every learner too, but a dead learner would then stop a shard whose voters had all come back.

**The cost.** Once a replica of a group has claimed a number, the group's appends and heartbeats carry a few more bytes for each such replica, as its acceptances did already. That has not been measured. No format has changed.
