# A second `trust-disk` kept a deleted user for good

A lost table of users was taken only if it was lost at the last fork, so a leap of the edition now counts as no change to the users.

**How it showed.** In `tools/defects/users_after_two_trusts.py`, a deletion is lost with two old disks. Those nodes reboot while the third is still away, and so are trusted again. When the third returned, the user could log in on every node, though nobody had changed the users.

**The cause.** [The merge](../recovery/lost-map-replaced.md) compared the returning edition with the one before the last fork, which had itself leapt.

**The fix.** It goes back through the forks between which the users did not change, to the one at which the map was lost.

**The test.** `a_lost_table_is_taken_after_a_second_fork_unless_the_users_changed_between_the_two` in [`users.rs`](../../../core/placement/tests/scenarios/users.rs).

**The wrong guess** was that a second fork is rare. While a node is missing, every reboot of the others needs one.

**The cost.** None.
