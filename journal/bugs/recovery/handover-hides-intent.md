# An acknowledged write is dropped from a split's handover, and is not listed

**Fixed.**

**Who found it.** [Disaster 46002616](../simulator/seeds-before-0-3-0.md#the-last-runs).

**How it showed.** A transaction committed 8 ms before three of five nodes were lost. Its anchor had no survivor. Its write on another shard was gone afterwards, and the listing did not name it.

**The cause.** That shard was being split, and its survivor logged the cut after the loss. So the intent was no longer among its rows, and was only in the handover that it owed. The child had kept its majority, but had yet to get the handover. Neither audit saw the intent, and the child aborted it after the recovery. That the transaction was a script did not matter.

**The fix.** A parent's audit describes each intent in a handover that it still owes. The listing shows those under the child, unless the child's own audit has the handover. They are marked `perhaps applied before a split`, since neither shard can tell how they will end. The transaction is in doubt if its anchor may have lost the commit.

The write itself cannot be saved, since no record of its commit survives.

**The cost.** An audit has two more fields. Nothing stored has changed.

**The tests.** `an_intent_in_a_handover_is_described_by_the_parent_if_its_anchor_has_lost_the_commit`, whose mutant is `recover_lists_carried_intents`, and `an_intent_in_a_handover_is_listed_for_the_child_unless_that_has_taken_it`. With only the audit changed, the seed ran as before, listed the write, and passed.
