# The follower of an ended backup displaced the right one

A supervisor's restart of the old follower made a planned promotion lose trades, and a standby now refuses to go back to an older backup.

**Who found it.** An independent model's test of backups and standbys.

**How it showed.** In `tools/defects/standby_follows_ended_backup.py`, `promote` said that it had all of the backup, but lacked an acknowledged trade.

**The cause.** Any backup of the same cluster could take over, and its idle cycles told `promote` that nothing was left.

**The fix.** The first shard remembers when the followed backup began, in the same step as the fence. An older backup is refused, unless it has later changes and the standby has stood still for 15 seconds. A follower whose backup is such an older one, or is behind the standby, counts no cycles, so `promote` says that there may be more.

**The test.** The script, `a_new_leader_knows_what_the_latest_follower_noted` and `neither_an_older_backup_nor_a_displaced_follower_changes_a_standby`.

**Wrong guesses.** To wait until a backup has passed the standby is not enough. A supervisor restarts the old follower at once, while its backup still grows.

**The cost.** Going back to an older backup takes 15 seconds. The refusal needs cluster version 2.
