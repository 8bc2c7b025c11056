# The runbook advised mixing a backup with newer shards

For a shard with no survivor, the runbook said to copy its keys from a backup, which duplicates items.

**How it showed.** It was found by reading. Take a backup while Bob has the sword, sell it to Ann on another shard, lose Bob's shard, and copy its keys back: both have the sword.

**The cause.** The advice joined two moments. It also left out the shard's outcomes, so a resent ID would have run again, and it overwrote what had been written since the recovery.

**The fix.** The runbook says to restore the whole backup into a new cluster, and why no part of one may be copied.

**The test.** `test_the_runbook_does_not_mix_a_backup_with_newer_shards` guards the advice, and `a_backup_taken_under_load_is_restored_into_a_cluster_of_another_size` tests what it now advises.
`tools/defects/runbook_no_survivor.py` follows the whole procedure on real nodes, with trades across shards and a continuous backup. The backup stops at the recovery, and the partial one is refused.
In the new cluster every sword has one owner, and no resent ID runs twice. The listing of `recover` used to give no advice for an emptied shard, and now gives this one.

**Wrong guesses.** There were none.

**The cost.** The other shards go back to the backup's moment too.
