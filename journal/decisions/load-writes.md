# What a load writes, and the room that it takes

**Conclusion.** RocksDB was compacting the leaves' level 0 twice as often as was meant. Putting that right takes a load from about 6.4 bytes written for each that is kept to 5.5. **Three were required, and no setting reaches that.** The log and the flush alone are 2.55.
An engine whose compaction is short of a core peaks at 1.6 times what it keeps, which would explain the one that filled its disk. With the change that was 1.4, in one run.

## The problem

A load wrote [five bytes or more](leaves.md#what-a-load-writes) for each that it kept. On 40 machines [one engine peaked at 15.8 GB](bounded-lag.md#what-is-left) against a median of 10.8.

## The options

One node with `--memory 384MiB`, so with write buffers of 24 MiB, loaded `peak` with no filler into twelve shards. Only the family of leaves was set differently. Each figure is one run, in MiB, on a very busy machine. The bytes are those of the threads' own writes, and the peak was sampled every 50 ms.

With 400,000 players, the engine kept 973 to 1,008, flushes wrote about 1,000 and the log about 1,550.

| | compaction | the peak |
|---|--:|--:|
| as it was: a base level of four buffers | 3,806; 3,729 | 1,256; 1,264 |
| level 0 waits for 16 files in place of 8 | 3,438 | 1,240 |
| levels that grow fourfold | 3,168 | 1,274 |
| **a base level of eight buffers** | 2,845 | 1,153 |
| the same, with levels that grow fivefold | 3,077 | 1,287 |
| the same, with levels of fixed sizes | 3,181 | 1,282 |
| a base level of sixteen buffers | 2,541 | 1,442 |
| universal compaction | 1,916 | 1,282 |
| leaves of 1 KiB or more in blob files | 1,229 | 1,127 |
| compaction starved of its core: four buffers; eight | 2,921; 2,786 | 1,582; 1,369 |
| 650,000 players, keeping 1,615: four buffers; eight | 8,161; 6,761 | 1,868; 1,902 |

Universal compaction would still be 4.7, and in time merges everything at once, which needs the data's size again. Blob files would be 3.8, but a worker could no longer read a leaf itself, and each trade would leave two dead leaves behind.
Sixteen buffers need more room than the reserve has. A file system too small for the whole reserve keeps four.

**The wrong guess** was that the number of files decides when level 0 is compacted. With levels of dynamic size, RocksDB also compacts it once it has as many bytes as the base level may.

A starved compaction lets level 0 reach 24 files, and then needs room for a second copy of those and of the level below. That was reproduced here by sharing its core with a busy loop. Nothing was kept from the machine that filled, so it is the likely cause there and not a proven one.

## What stands in the way

Keys arrive in no order, so every flush spans all shards, and each row must be merged at least once more. That is 3.55 already. To get below three, the log must stop repeating a hash's name in each of its fields, which is most of its extra half, and flushes must be cut by shard, so that a shard's runs can be merged once and alone.
RocksDB does not cut a flush, so that means [ingesting the stage](sealed-chunks.md#what-comes-next) as tables.

## Two leaks

- **Descriptors.** RocksDB keeps each blob file open once it has been read, and each flush makes one of outcomes. Merging them would rewrite what is meant to be written once. So [our file system](../../shell/storage/src/engine/files.cc) keeps only the 256 that were opened last, and opens any other again when it is read.
- **Bounds.** A crash could lose the report that a leaf is empty, and its bound then stayed for ever. The scrub now looks up each bound's leaf, and reports it again. So it reads the leaves of large collections twice.
