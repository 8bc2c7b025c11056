# Leftovers of the only two voters vouched for each other

In a group of two voters, the leftovers of two moves vouched for each other, and so did each of two clones and the other's original, so a disk that is superseded or has moved now waits there.

**How it showed.** The [search among clones](../../decisions/clone-search.md) found it once it was given groups of one and two voters. A and B are the only voters. A moves, then B moves, and they commit. Then both old machines start the files that were left there.
B's leftover tells A's that it was superseded. A's claims again, B's grants that, and they elect a second leader without the later commits.

**The cause.** A superseded disk [believes only disks that are known to be current](old-machines-in-turn.md), and B's leftover has its machine's evidence. Among three voters, the third knows of B's move and must answer too. Among two, only A's successor knows.

**The fix.** A replica that has heard of a higher number for itself, and has only one fellow voter, waits for an operator or for the right disk.

**Two clones.** If both voters are cloned, and each clone can reach only the other's original, there were two majorities. Each pair sees exactly what it would see after one move, since no third voter witnesses both claims.
So a replica that knows that it has moved waits for `trust-disk` if it has only one fellow voter. The first guess was that every reboot would have to wait too. But two clones that cannot see that they are copies [defeat three voters as well](old-machines-same-address.md#what-is-left).

**The tests** are in [`copies.rs`](../../../core/replication/tests/group/copies.rs): `the_originals_of_the_only_two_voters_make_no_majority_after_both_have_moved_in_turn`, whose mutant is `leftover_pair`, and `one_of_two_voters_that_was_only_rolled_back_still_catches_up_by_itself`.
For the clones it is `clones_of_the_only_two_voters_make_no_second_majority_with_each_others_originals`, whose mutant is `moved_pair`.

**The wrong guess** was argued, and not built. Making every rolled-back disk of a pair wait would stop a shard that can safely mend itself.

**The cost.** One of two voters waits for `trust-disk` after a move, or if its disk is from before its last reboot or move, or if it reboots again while it claims after a rollback. It used to catch up by itself. No format has changed. `one_of_two_voters_catches_up_by_itself_on_a_disk_from_before_its_last_reboot` is the expected failure.

**The two runs.** B has rebooted or moved since its disk was copied, and now starts on that copy beside A, which tells it of its later number. In one run A is the node's only copy. In the other, A was cloned unseen after that, the clone committed with B's successor, and this A is what was left behind.
A and B see the same in both. Only one of the two voters has a current disk even in the first, so the shard has no majority to serve with.
