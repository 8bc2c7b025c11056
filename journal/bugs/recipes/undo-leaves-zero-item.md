# undo.py left an item with a count of 0

An add that had made a field was reversed by the opposite add, so the field still existed.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** After the reversal, `HIF inv:{mal} crown EXISTS` passed.

**The cause.** The feed shows an add alike whether or not it made its counter.

**The fix.** A count in an inventory that holds exactly what was added is deleted, under a guard, unless the key's history shows that it was there before.

**The test.** `undo_leaves_zero_item` and `test_undo_keeps_a_count_of_zero_only_if_it_was_there_before`.

**Wrong guesses.** Deleting every count that falls to 0 would let a player of the example shops claim a second crown.

**The cost.** A count of 0 that is older than the history is deleted too.
