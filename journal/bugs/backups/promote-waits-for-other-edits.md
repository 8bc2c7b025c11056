# A promotion waited for a dead follower while others edited users

`promote` took any change to the users for a follower's progress, and it now counts only the users that came from a backup.

**Who found it.** An independent model's test of the fixes to users, imports and standbys.

**How it showed.** In `tools/defects/promote_waits_for_other_edits.py`, a service replaced one of the standby's own users every two seconds, and `promote` never ended.

**The cause.** `3dfeef65` compared the whole of `ACL LIST`.

**The fix.** A follower notes its users in the first shard before it edits them, and `promote` counts only changes to those.

**The test.** The script. `a_follower_that_changes_no_shard_is_awaited_for_as_long_as_it_edits_users` checks the wait itself, whatever the machine's speed.

**Wrong guesses.** A bound on the wait would again lose the last checkpoint of a follower that is only slow.

**The cost.** Any edit still counts until the standby's upgrade is finalized, since it takes no notes before that. So does anybody's edit of a user that came from a backup. `--now` does not wait.
