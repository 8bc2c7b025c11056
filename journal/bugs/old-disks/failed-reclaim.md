# A full disk did not get its room back after a compaction had found no space

This bug is open: if the compaction that follows a deletion on a full disk finds no space, it is not tried again, so the disk stays full until more is deleted or the node is restarted.

**How it showed.** In an attack on [the fix for a torn batch of the manifest](../storage/torn-manifest-batch.md), though it is older than that. A lone node's disk was full, and 36 MB of large values were deleted. One write to the manifest found no space. RocksDB resumed, but nothing was freed, and writes were still refused 25 seconds later. Without the fault they were taken again after a second.

**The cause.** A compaction that is asked for reports no error. The [reclaimer](../../../shell/storage/src/engine/reclaim.rs) waits until RocksDB has resumed, goes on to the next step, and takes the deletions for done. A full disk takes no writes that would set off another compaction.
A change of options that is put off can likewise cost the collection of blobs one of its rounds.

**What to do.** Delete another key of the same shard, or restart the node. Either starts the reclaimer again. No data is lost, and no answer is wrong.

**A fix** has not been tried. The reclaimer could keep the deletions as due if RocksDB's count of background errors has risen meanwhile. It would need to back off, since each compaction that fails stops all writes, deletes included, until RocksDB has resumed.

**The test** is the script `failed_reclaim`, which is expected to fail.

**Wrong guesses.** The putting off of changes of options looked like the cause, but a build from before it behaves the same.
