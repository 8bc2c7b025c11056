# Expiries can still use up the reserve of small full disks

This bug is open: [the pace of the sweep](mass-expiry-eats-the-reserve.md) leaves two gaps, which the last release has too.

**Who found it.** An independent model's attempt to break the fixes to standbys and full disks.

**How it showed.** With history off, 300,000 keys expired together on full disks of 200 MB. With 24 shards, or with three and clients that read the expired keys, the reserve ran out, and `GET` and `DEL` stayed refused.

**The cause.** The pace is for each shard, but the reserve is for the node. And an expiry that a request meets is neither paced nor, without history, charged.

**The fix.** None has been tried, for lack of time. The pace could be divided among the replicas on the fullest disk, and could hold for requests too.

**The test.** `many_shards_outrun_the_pace.py` and `reads_of_expired_keys_eat_the_reserve.py` are expected to fail. They did in six of seven runs on a busy machine, and neither did in one run on a quiet one.

**Wrong guesses.** None.

**The cost.** None.
