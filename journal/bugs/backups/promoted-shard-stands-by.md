# A shard that a recovery took back to before its promotion never opened

`promote` wanted one checkpoint on all shards even when some were open, and it now opens the rest where they are.

**Who found it.** An independent model's test of the fixes to standbys.

**How it showed.** A node missed the promotion, and `recover` later rebuilt a shard from it. That shard stood by for good. Both commands refused, and restoring the backup would have lost all that the others had taken since.

**The cause.** The shard's row said that it stood by, at an earlier checkpoint than the promotion's, and nothing could bring it to that one.

**The fix.** One open shard proves that the promotion has happened, and gives its checkpoint. `promote` then fences each shard that is shut, applies its round if that is whole and ends no later, and opens it. The same code finishes a promotion that was interrupted while it opened the shards.

**The cost.** The shard lacks what its survivor lacked, which `--accept-data-loss` has accepted. A standby keeps no records of transactions, so `recover` cannot list those from before the promotion that are left half applied. `promote` prints the shard and the period instead.

**Ways that were weighed.** A follower could first bring the shard to the promotion's checkpoint. But it would have to pass the promotion's fence, which is what keeps a stale follower out of a live cluster, and the backup may be gone.

**The test** is `tools/defects/promoted_shard_stands_by.py`, which failed before the fix.
