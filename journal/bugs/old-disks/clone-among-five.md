# A clone and its original each made a majority of five voters

Among five voters, a clone took part on the word of three, and the fourth could still lead with the original and one of those three, so now every other voter must grant a claim, [unless the group has no leader](../../decisions/witnessed-runs.md).

**How it showed.** The shard map has five voters in a cluster of 16 nodes or more. B is cloned while E is away, and A, C and D grant the clone's claim. Then A, C and the clone are cut off from the rest, and the original cannot hear D.
E was elected by D and the original, and committed with them. A, C and the clone elected a second leader in the same term.

**The cause.** A leader and a majority were enough, since any majority that counts the original includes a witness. But votes and acceptances go to the leader alone. So the witness had nothing to refuse, and the leader did not know of the claim.

**The fix.** A replica that its leader names as a voter needs the answer of every voter beside it. With three or four voters, that is what a majority without it already was.

**The tests.** `a_clone_among_five_voters_makes_no_second_majority` and `one_of_five_voters_that_reboots_beside_a_dead_one_takes_part_once_that_is_removed` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `unasked_voter`.

**The wrong guesses** were argued, and not built. Asking more only of a replica that has moved would miss [a cloned machine](old-machines-same-address.md). A witness could pass the number on with its votes, but the leader may have counted the original by then, and such news would [outrun claims](outrun-claim.md). That was [needed later all the same](clone-beside-promotion.md).

**The cost.** While one of the map's five voters is dead, another that reboots stays silent until the dead one returns or is replaced, or until `trust-disk`. The other three go on. If a third fails or reboots in that time, the map waits, as a shard does [after one such reboot](planned-reboot.md).
