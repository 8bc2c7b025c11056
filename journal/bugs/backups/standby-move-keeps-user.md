# A standby that moved to a newer backup kept a dismissed admin

A deletion that only the older backup knew was lost in the move, and the standby now remembers which users came from a backup.

**Who found it.** An independent model's test of backups and standbys.

**How it showed.** In `tools/defects/standby_move_keeps_user.py`, a file of settings was late in a copy of the older backup, and a deleted admin could log in to the promoted standby.

**The cause.** A follower deleted only the users that its own backup had seen go, and gave a checkpoint's settings after its data.

**The fix.** Settings are given before their round is staged. The first shard keeps the hashes of the names that came from any backup, and a follower deletes those that its backup lacks.

**The test.** The script, and `a_user_that_the_backup_never_knew_is_deleted_if_an_earlier_backup_gave_it`.

**Wrong guesses.** The order alone is not enough. A backup reads the users before it chooses its checkpoint, and the newer backup may never see a user who lived briefly.

**The cost.** A promoted standby's settings may be one round ahead of its data, and a late file of settings holds the data up.
