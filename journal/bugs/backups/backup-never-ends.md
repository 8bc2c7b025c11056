# A hash that was often rebuilt kept a backup running for ever

Deleting a large hash lost every pin that was being made on its shard, so such a write now waits a moment for them.

**How it showed.** In `tools/defects/backup_never_ends.py`, a backup of one key never ended, and `SNAPSHOT BEGIN` failed.

**The cause.** A pin undoes the commits that come while it is being made. The deletion of a large hash cannot be undone, nor can the replacement of a long string that is not in memory.

**The fix.** A new write of either kind [waits](../../../core/shard/src/txn/job.rs) until the pins are made, for at most 0.7 s. A backup that gets no pin for a minute says so, and without `--follow` gives up.

**The tests** are `a_deletion_that_cannot_be_undone_waits_for_a_pin_but_not_for_long` and `a_backup_that_gets_no_snapshot_for_a_minute_fails_and_says_so`.

**Wrong guesses.** A backup could ignore such a key, since its changes replace it anyway. That does nothing for a client's snapshot.

**What it cost.** Those writes take up to 0.7 s longer while a pin is being made. A pin that takes longer than that, or meets an intent of that kind, is still lost and tried again. Expiries [have their own entry](backup-among-expiries.md).
