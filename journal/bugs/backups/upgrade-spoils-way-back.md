# The upgrade's steps made the old backup unreadable to the old release

A backup of an earlier format is no longer continued.

**Who found it.** An independent model's test of a studio's work by the manual.

**How it showed.** In `tools/defects/upgrade_steps_spoil_way_back.py`, the runbook's last step started `backup --follow` again. `b6749427` then refused the backup that the same page called the only way back.

**The cause.** A resumed backup replaces its manifest, and always wrote the newest format.

**The fix.** The command refuses such a backup untouched, and says to keep it and begin another. The runbook now takes the backup with the old command, and has the steps for going back. A backup that the new command takes of old nodes is [refused too](mixed-releases-tear-sales.md).

**The cost.** A standby of `b6749427` or earlier must be built again, since no backup spans the upgrade. Keeping a copy of the old manifest would have avoided that, but the way back would then need a file renamed in a bucket during an emergency.

**The test.** `a_backup_of_an_earlier_format_is_not_continued_so_its_release_can_still_restore_it`. The script above passes on the runbook's words alone, so it does not show the refusal.
