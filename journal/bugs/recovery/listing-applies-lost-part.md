# The listing says that the recovery applies a part that is lost

**Fixed.** No release had the bug, which came with [kept commits](trimmed-commit.md).

**Who found it.** [Disaster 430003499](../simulator/campaign-on-dea6a004.md).

**How it showed.** Two participants were rebuilt, each with an open intent, and the anchor had kept the commit for only one. The listing showed both parts as applied by the recovery, but the other intent was aborted.

**The cause.** The plan gives each commit to one shard, but `describe_attempt` took a commit for any shard as one for all.

**The fix.** An attempt that has committed on one shard has committed on all, at the same timestamp. So `share_commits` gives a commit that was found for one shard to every other rebuilt shard whose audit lists an intent of that attempt, which saves that part. It never displaces a shard's own commit.
The ID's shard is left out, since only its own commit has the receipt. Its writes without the receipt would be made again by a resend. That part is still [lost](trimmed-commit.md#what-is-left), and the listing no longer says otherwise, because it now asks the plan about each rebuilt shard's own commits. There is [one later exception](../simulator/seeds-before-0-3-0.md#a-write-that-is-listed-as-not-applied-and-then-is), for an anchor that is given its record back.

**The cost.** The plan can have one more commit for each listed intent. No format has changed.

**The tests.** `a_commit_that_is_kept_for_one_participant_completes_the_intent_of_another` showed the false line and the loss on a whole simulated cluster. `an_intent_is_listed_as_applied_only_if_the_plan_has_its_own_shards_commit` covers the ID's shard too. The mutants are `shared_commit` and `own_commit_is_listed`.
