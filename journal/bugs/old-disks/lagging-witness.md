# A witness that had missed a change of members hid a claim from the leader

A witness that had missed a change of members hid a claim from a leaving leader, which committed an entry with a clone's original, so every acceptance now carries the incarnations.

**How it showed.** A shard moves from A, B and C to B, C and D while B is away. Only C learns that the joint change has ended. B and D elect A, which still counts as a voter under that change.
C is cloned, and B and D grant the claim. The clone does not ask A, which it knows to have left. A then commits the entry that opens its term with B and the original.
The clone and D elect a leader without that entry, which contradicts the commit, and a sound replica stops as `DIVERGED`.
A steps down when it applies the end of the change, before it serves, so no story was found in which a client's write was lost.

**The cause.** An acceptance carried the numbers only if its sender was in a joint change, or did not know its leader as a voter. B judged that by the membership that it had applied, which was from before the change.

**The fix.** Every acceptance carries the numbers, so nothing depends on what a witness knows of the membership. Any majority that counts an original includes a witness of its successor's claim.
If that witness leads, it refuses the original. Otherwise it accepted either before its last grant, and reported the entry to the claimant, or afterwards, and tells the leader.
This needs [the number below a claim](accepted-claim.md), or acceptances would outrun claims in every group under load.

**The test.** `nor_does_it_beside_a_witness_that_has_yet_to_hear_of_the_joint_change` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `lagging_witness`.

**The wrong guess** was argued, and not built. An acceptance could carry the numbers also while its sender holds an unapplied change. But this would have been the third such condition, and the first two had each missed a case.

**The cost.** Once any replica of a group has joined, rebooted or moved, each acceptance has about 10 more bytes for each known number, and one more small allocation at each end.
That is usually 3 to 5 numbers, and at most 32. The cost in time has not been measured. No format has changed.
