# One huge outcome made every backup unrestorable

A node refused an outcome with over 1 MiB of tags and integers, and it now takes 2 MiB in an order that brings only that.

**Who found it.** An independent model's test of backups and standbys.

**How it showed.** In `tools/defects/restore_one_huge_outcome.py`, `restore --check` passed, but the restore and the standby ended with `ERR malformed order`.

**The cause.** [The earlier reckoning](restore-large-outcomes.md) gave an integer two bytes, but a count may take five and a counter eleven.

**The fix.** An order with one entry may have 2 MiB of structure, so existing backups restore. `--check` applies the node's tests of an entry and of an order's size, by the same functions. It does not run the shard's later check that a collection's rows fit its head.

**The test.** The script, and `the_check_passes_the_largest_outcome_and_nothing_that_a_node_refuses`.

**Wrong guesses.** None.

**The cost.** An admin's order that is refused may briefly take twice as much memory as before.
