# A recovery over old copies brings a deleted user back

A disk of unknown age counted as a witness of deletions, and now only one that is verified or trusted does.

**Who found it.** An independent model's test of [the fix for old disks](recover-old-disks-revives-user.md).

**How it showed.** In `tools/defects/recover_copies_revives_user.py`, two nodes get old files back and reboot, and the third has missed an admin's deletion. After `recover`, that admin could write.

**The cause.** `suspend_doubtful_users` rules out only disks that were rolled back.

**The fix.** A node is a witness only if its replica of the map votes, or an operator has trusted its disk. To rule out copies alone would have left moved volumes, and snapshots that were rolled back in place.

**The cost.** `recover` after a power cut that has cost a node switches off the other users too. `trust-disk`, which the runbook gives for that case, does not.

**The tests** are the script, and `other_users_are_switched_off_only_if_no_survivor_can_vouch_for_them`.
