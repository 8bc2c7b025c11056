# A shard's rows as sorted files

**Conclusion.** These files were never called, and are gone. Backups [keep their own pages and layers](sorted-layers.md), which a restore can roll forward to any moment, and a replica's copy [sends frames of sorted rows](copies-in-flight.md) that need no file. The commit "Copy a replica in frames of sorted rows, with several in flight" removed the code that is described below.

## The problem

Repair, growth, splits, backups and restores pass every row through a worker, with two allocations and an encoding for each. A rebuild ran at 55 MB/s for each receiver, and a restore at 106. The best systems ship files at the rate of the disk.

## The options

Only the last was built. The first was judged from the source of RocksDB 11.8.

| option | verdict |
|---|---|
| RocksDB's tables, and `IngestExternalFile` | If its write to the manifest fails, it deletes the tables, although the manifest may list them. That is the way in which [data has been lost three times](blob-collection.md). It also holds every other write while it syncs the manifest. A table falls to a low level only where no other table spans its range, and ours span several groups. Its keys would name one group, and its large values would miss the blob files. |
| The live tables, by hard links | They hold other groups' rows, and the stage's are in none of them. |
| **Sorted rows with shared prefixes, in checked frames** | Chosen. A backup can keep these for ever, and restore them to any group. With [leaves](leaves.md), the write buffer gets one row for a hash. |

## The rules

- **An import is an unfinished copy until its last write.** It begins by clearing the group and recording position zero, as Raft's snapshots do, so a kill needs no new recovery. The simulator already has that rule.
- **Each checksum covers the one before,** and each file says where it resumes and where the next does. So a damaged, short, missing or misplaced file is refused. A whole range that is left out is not noticed, and whoever lists the ranges must count them.
- **A frame holds a megabyte of whole rows,** however much their names share, which bounds a reader's memory.

## Measured

`engine_cost` ends by copying one group. For a file of 9 MB, on busy cores, one core exported 100 to 120 MB a second and imported about 100, with the flush. Those are the file's bytes, half of which are outcomes that each side must decompress or compress. **So 300 MB/s for a receiver would still take three cores.**

## What comes next

1. Give backups and restores a disk operation for each, with its twin in the simulator. Both calls block today.
2. Send a replica's copy as these frames, with several in flight. It now waits for each chunk of 256 KiB before it asks for the next.
3. An import is still compacted with everything else. To write it only once needs tables that end at each group, and an ingestion that keeps its files after a failure.
