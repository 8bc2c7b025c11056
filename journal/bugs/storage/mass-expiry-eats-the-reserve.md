# Many keys that expired at once used up the reserve of full disks

Without history nothing limited the sweep, and a full shard now deletes at most 500 small keys a second.

**Who found it.** An independent model's test of [the ration of expiries](expired-keys-eat-the-reserve.md).

**How it showed.** On full disks of 200 MB, 300,000 keys expired within five seconds, or were let go by `HISTORY DISABLE`. The disks ran out, and `GET` and `DEL` got `OVERLOADED` from then on. Release 0.2.0 has the first of these too.

**The cause.** An expiry writes a log entry and tombstones at once, and frees nothing until a flush and a compaction. The sweep outran those, and left them no room to finish.

**The fix.** The [allowance](../../../core/shard/src/limits/full_disk.rs) paces the sweep whenever the disks are full. A key that frees over 1 KiB is exempt, and so is one that a request meets.

**What failed.** Pacing only once half of the reserve had gone passed four runs, but in three of them a disk still ran out and stayed so. One second of an unpaced sweep could take 15 MB. With the pace on any full disk, no disk got stuck in six runs.

**The cost.** Small keys that expire cure a full disk more slowly. While some wait, counts, new snapshots and backups are refused.

**What is left.** The pace is fixed, and is each shard's own. A tiny disk with very many shards, or one whose compactions are very slow, could still be outrun. That has not been tried.

**The tests** are `tools/defects/mass_expiry_eats_the_reserve.py`, `disabling_history_eats_the_reserve.py` and `full_disks_pace_the_sweep_of_small_keys`.
