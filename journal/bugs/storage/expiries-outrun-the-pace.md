# Expiries could still use up the reserve of small full disks

[The pace of the sweep](mass-expiry-eats-the-reserve.md) left two gaps, and a full disk now holds back all of its shards by what it has logged.

**Who found it.** An independent model's attempt to break the fixes to standbys and full disks.

**How it showed.** With history off, 300,000 keys expired together on full disks of 200 MB. With 24 shards, or with three and clients that read the expired keys, the reserve ran out, and `GET` and `DEL` stayed refused.

**The cause.** The pace is for each shard, but the reserve is for the node. And an expiry that a request meets is neither paced nor, without history, charged.

**The fix.** It is that of [deletes-eat-the-reserve](deletes-eat-the-reserve.md). While a disk is reclaiming, the sweep waits, and a request that meets an overdue key is refused.

**The test.** `many_shards_outrun_the_pace.py` and `reads_of_expired_keys_eat_the_reserve.py` failed in six of seven runs on a busy machine, and neither did in one run on a quiet one. Both now hold, as does `no_key_expires_while_disks_are_reclaiming_and_none_that_is_overdue_is_seen`.

**Wrong guesses.** None.

**The cost.** A read of an expired key can get `OVERLOADED` while the disks are reclaiming.
