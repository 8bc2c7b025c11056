# An interrupted restore to a moment could not be finished

A restore was named by a position that moved with every checkpoint, and is now named by its last transaction.

**How it showed.** In `tools/defects/restore_until_again.py`, the second run took the half-filled cluster for another's.

**The cause.** With no commit after `--until`, the moment was the latest checkpoint.

**The fix.** The restore's ID comes from the last transaction that it restores, which stays the same when later checkpoints or commits are added.

**The test.** `a_moment_after_the_last_commit_stays_the_same_while_its_backup_grows`.

**What it cost.** The segments in which the moment falls are read once more.
