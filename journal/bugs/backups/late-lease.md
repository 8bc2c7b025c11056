# A late request for a lease kept a backup from resuming

A late request hid what a shard had granted since, and the check that it confused has been removed.

**How it showed.** In `tools/defects/late_lease.py`, a stopped backup said that the disks had been put back.

**The cause.** The request made a new lease with an old `keep_after`, from which the shard judged what it had forgotten.

**The fix.** [Seals](backup-older-disks.md) took the place of that check, and do not depend on leases.

**The test.** `a_late_request_for_a_lease_does_not_keep_its_backup_from_resuming`. At first it passed with the old check put back, since its backup never moved on from where the late request was. It now does move on, and fails with that check.

**What it cost.** Nothing more.
