# `promote` waited for ever for followers that took turns

[The fix before](promote-misses-late-recovery.md) made `promote` wait for two counts from one follower, which rivals never give.

**Who found it.** An independent model's test of that fix.

**How it showed.** Three supervisors restarted `restore --follow` at once, so each follower was replaced after its first count. `promote` was still waiting after 40 seconds.

**The cause.** Only a further count of the same follower ended the wait, and each new follower counted as getting on.

**The fix.** Any follower's further count ends the wait. Only the same follower's lets `promote` say that the standby has everything.

**The test.** `tools/defects/promote_waits_for_rival_followers.py` and the unit test `followers_that_take_turns_are_not_awaited_for_ever`. The same reader found that the fix before had weakened `a_follower_that_changes_no_shard_is_awaited_for_as_long_as_it_edits_users`, which has its idle poll again.

**Wrong guesses.** None.

**The cost.** If the follower is replaced just then, `promote` says that the backup may have more, although it has not.
