# A follower opened a standby that its operator had shut

A follower took the operator's rules for `default` for a backup's, and the standby now remembers the very rules that a backup gave.

**Who found it.** An independent model's test of the fixes to imports and standbys.

**How it showed.** In `tools/defects/standby_reopens_default.py`, the operator switched `default` off on a standby. The next change of settings switched it on again, and a stranger flushed the promoted cluster.

**The cause.** Since `fc8935ee` the standby noted only the names of the users that came from a backup, and counted one that merely matched.

**The fix.** The note for `default` covers its rules, and is made only when a backup changes them.

**The test.** The script, and `default_is_opened_again_only_if_it_was_a_backup_that_shut_it`.

**Wrong guesses.** Leaving out only a match would fail once a backup had narrowed the user and the operator then shut it.

**The cost.** If the command is killed between its note and its edit, `default` may stay narrower than the backup has it. The next run names it.
