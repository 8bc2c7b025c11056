# A backup joined two pasts

A backup went on after every node went back to older disks, so each checkpoint now waits until every shard has confirmed the seals that came with its data.

**How it showed.** In `tools/defects/backup_older_disks.py`, the restored cluster had two owners of one sword.

**The cause.** A shard was asked only whether it remembered the checkpoint before the latest. That missed a shorter step back, any step back before the second checkpoint, and one that another backup's lease hid.

**The fix.** That check is gone, and the backup uses [the feed's epochs](../history/feed-older-disks.md). Every lease, page and batch of changes comes with a seal that was logged after it. The manifest keeps them, and each grant of a lease must show that the shard still has them.
The leases are renewed once more just before a checkpoint is written, since the disks may have been put back between one shard's answer and the next.

**The test.** `a_backup_is_not_continued_from_older_disks`, `a_shard_that_has_forgotten_a_lease_does_not_continue_its_backup` and `a_backup_does_not_go_on_from_a_page_or_from_changes_that_older_disks_lack`. `a_backup_of_the_second_format_is_restored` reads a backup from before the change.

**Wrong guesses.** Comparing sealed timestamps is enough for the feed, but not here. A shard can apply a commit below its seal later, and the anchor may be asked only in the other past. So seals are counted.
The simulator's backup at first left out the last round. Its lease then moved on while it still held an older seal, which the shard forgot with the records of that time.

**What it cost.** A checkpoint takes three requests to each shard where it took two, and each logs a few bytes. The format of backups is now 3. Older ones can be restored, but not continued.
