# A follower that had stalled rewrote a live cluster's users and settings

A `restore --follow` that woke after the promotion gave the cluster its old users and periods, and the cluster now refuses those.

**Who found it.** An independent model's test of backups and standbys.

**How it showed.** In `tools/defects/stale_follower_rewrites_users.py`, a dismissed admin could log in again, the history was deleted, and a committed trade's outcome expired.

**The cause.** Settings were given by plain `ACL`, `RETENTION` and `HISTORY` commands, which no epoch fenced. A plain restore and the follower's loop had the same gap.

**The fix.** Periods go in orders that name the restore and the epoch, which each shard checks. A node edits a user only after every shard has confirmed that epoch, and binds the edit to the edition of the users from before it asked. Whoever takes over makes a new edition. Each shard is also asked for its periods, since a run may have set only some. [The decision](../../decisions/fenced-settings.md) has the options.

**The test.** The script, `only_the_present_follower_changes_a_period`, `an_edit_that_is_bound_to_an_edition_is_not_made_to_a_later_one` and `neither_an_older_backup_nor_a_displaced_follower_changes_a_standby`.

**Wrong guesses.** A check by the command before each change passes the script, but the command can stall between the two.

**The cost.** New messages and a longer row, behind the gate `FENCED_SETTINGS`. Until an upgrade is finalized, only the command checks. The audit log shows each new edition as the deletion of `restore:fence`.
