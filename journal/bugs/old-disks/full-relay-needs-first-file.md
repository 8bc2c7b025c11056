# A full disk had no room for a node's first `HEARD`

`HEARD` and `HEARD.copy` were made only when they were first needed, and their blocks are now taken ahead of need.

**Who found it.** It was left open by [the fix before](full-relay-forgets.md).

**How it showed.** Another program filled the disk of a node that had never stored any hearsay. After a power cut two old disks served beside that node, and a read missed acknowledged keys.

**The cause.** A new file needs a block. So does a file that grows with the cluster, and one that shrank gave a block up.

**The fix.** Each start pads both files to 32 KiB, which holds the counts of 2,000 nodes. The padding is appended, so it cannot harm what they hold. A write never shortens them, and the reader ignores whatever follows the checksum, so unpadded files still open. The padding is not zeros, which could become a hole.

It is taken only while 1 MiB is free, and a failure is ignored, so a start on a full disk needs no more room than before. The maintenance thread tries again twice a second. There is no gate, since `f4bd482c` never looks at these files, and hearsay itself is still written only from cluster version 2.

**The tests** are `tools/defects/full_relay_needs_first_file.py`, which failed before the fix, and the unit tests in `shell/storage/src/sync_clock.rs`. The simulator has no blocks, so it cannot show this.

**The cost.** Each node uses 64 KiB, and makes four more syncs at its first start.

## What is left

A node still cannot store its hearsay on a full disk if it has never had 1 MiB free under this release, if the files are deleted, or if the file system copies on write. `tools/defects/full_relay_has_no_file.py` deletes them, and is still expected to fail. The other two cases were not tried.

Such a node may be unable to write a single byte, so after the power cut its disk is that of a node which heard nothing, and the old disks are those of a shard which took no more writes. It could instead pass on no acknowledgement while it is full. That would refuse writes to healthy shards, so it was not tried.
