# A recovery over old copies brings a deleted user back

This bug is open: a disk that is known to be a copy counts as a witness of deletions.

**Who found it.** An independent model's test of [the fix for old disks](recover-old-disks-revives-user.md).

**How it showed.** In `tools/defects/recover_copies_revives_user.py`, two nodes get old files back and reboot, and the third has missed an admin's deletion. After `recover`, that admin could write.

**The cause,** as read from the code. `suspend_doubtful_users` rules out only disks that were rolled back.

**No fix has been tried.** It could rule out copies too, unless the operator has trusted them.

**The test** is the script, which is expected to fail.
