# A restored sorted set has a member twice

**Fixed.** It came with the tails of sorted sets, after `b6749427`.

**Who found it.** An independent model's test of features in combination, with `restored_notes_double_members`.

**How it showed.** A cluster whose logical clock had gained an hour was backed up after a burst of `ZADD`s. After another burst in the restored cluster, 24 of 600 sorted sets listed a member with both its old and its new score.

**The cause.** A backup has a sorted set's notes, which are named by the old cluster's timestamps. Usually the first commit in the new cluster merges them. But a `ZADD` that names a member twice and leaves its score as it was raises the key's version and merges nothing. A commit that was applied after it was then late, and left a note that sorted before the restored one.

**The fix.** No collection is shared while one of its notes is dated after its version. Lists had that rule, and both kinds now use `tail::is_ahead`. A writer that holds the key alone is never late.

Merging the tails in a restore would not cover a standby's rounds, or clusters that have been restored already.

**The cost.** Sharing a sorted set takes one more look at its rows in memory. No format has changed. A set that already has a member twice is not mended.

**The tests.** `notes_from_a_cluster_with_faster_clocks_stay_before_later_changes`, whose mutant is `restored_notes_are_merged_first`. Its first draft passed without the fix, because its second write had another anchor and so waited for the first.
