# A full disk did not get its room back after a compaction had found no space

If the compaction that followed a deletion on a full disk found no space, it was not tried again, and it now stays owed until it succeeds.

**How it showed.** In an attack on [the fix for a torn batch of the manifest](../storage/torn-manifest-batch.md), though it is older than that. A lone node's disk was full, and 36 MB of large values were deleted. One write to the manifest found no space. RocksDB resumed, but nothing was freed, and writes were still refused 25 seconds later. Without the fault they were taken again after a second.

**The cause.** A compaction that is asked for reports no error. The [reclaimer](../../../shell/storage/src/engine/reclaim.rs) waited until RocksDB had resumed, went on to the next step, and took the deletions for done. A full disk takes no writes that would set off another compaction.

**The fix.** A compaction has failed if RocksDB's count of background errors rose meanwhile. The reclaimer keeps a list of the groups that it owes, and takes one off only when all of its steps have succeeded.
It tries again after 2 seconds, and then after twice as long each time, up to 64, since each compaction that fails stops all writes, deletes included, until RocksDB has resumed.

**The test** is the script `failed_reclaim`.

**Wrong guesses.** The putting off of changes of options looked like the cause, but a build from before it behaves the same.
