# What a load writes, and the room that it takes

**Conclusion.** RocksDB was compacting the leaves' level 0 twice as often as was meant. Putting that right takes a load from about 6.4 bytes written for each that is kept to 5.5. **Three were required, and no setting reaches that.** The log and the flush alone are 2.55.
An engine whose compaction is short of a core peaks at 1.6 times what it keeps, which would explain the one that filled its disk. With the change that was 1.4, in one run.
A load now [gives way to compaction](#debt). It takes as long as before, ends with next to no debt, and an engine peaks at 1.1 to 1.5 times what it keeps, and less the fuller its disk is.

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

## Debt

On [40 machines](where-the-time-goes.md#forty-machines-again) disks filled, and compaction went on for minutes after the load. The nodes' samples showed three causes, and only the first had been suspected.

| what the samples showed | cause | change |
|---|---|---|
| On a machine that had lost half its cores, the engine went from 9.1 GB to 15.2 and back to 10.0. | Nothing slowed the load until level 0 had 24 files. That level and the next then make one compaction of 6 GB. | Each disk measures its [debt](../../shell/storage/src/engine/debt.rs), and jobs of low priority take that as pressure. |
| Disks of 24 GB were called full for a fraction of a second, and each such call moved replicas. | A compaction's size was counted as needed until it ended, although what it had written was no longer free either. | What it has written is taken off. |
| One node compacted on a whole core for 150 s with no writes, and wrote 30 GB to keep 7. | Removing one replica counted as a mass deletion. That compacted every shard which had ever had a deletion, and each trade deletes a field. | Only the replica's own range is compacted. |

The third fed on the second, since a move ends in a removal. So most of what looked like a load's debt was the price of the moves.

| how to slow the load | verdict |
|---|---|
| The engine stops taking writes sooner | Argued. Trades would stop too, and a follower would fall behind and need a copy. |
| Each leader reports its own disk | Argued. The machines that filled led nothing. |
| The planner gathers the debts | Argued. Reports take seconds, and level 0 fills in about twenty. |
| **Two bytes in each frame: the sender's debt, and the worst that it has heard at first hand** | Chosen. It needs no message. One disk slows all jobs, but a load's keys reach every shard anyway. |

Three nodes of one worker and `--memory 384MiB` shared three cores with the generator, and loaded 300,000 players, which leave 740 MiB on each. One node's compaction had a lower priority than usual. Each row is one run, and the three changes were not measured apart.

| disk | build | the load, s | compaction after it, s | the engines' peaks, MiB | compaction on each, MiB | warnings of a full disk |
|---|---|--:|--:|---|---|--:|
| ample | before | 26.8 | 6 | 1,181; 1,079; 1,162 | 2,014; 1,935; 1,731 | |
| ample | after | 27.9 | under 2 | 869; 997; 967 | 1,820; 2,015; 1,823 | |
| filled to 55% | before | 32.9 | 24 | 950; 923; 1,124 | 4,309; 5,782; 4,740 | 160 |
| filled to 55% | after | 32.9 | under 2 | 807; 847; 865 | 2,461; 2,492; 2,713 | 0 |

A load by a user of ordinary priority is not slowed.

**Compaction also gives way to the log.** While syncs take over 4 ms longer than their size explains, and the debt is under half, each compaction pauses for the excess after every mebibyte. It already gave way for cores.
One node's writes were limited to 40 MiB a second, and it was offered 10,000 trades a second for 70 s. Each row is a pair that ran side by side, and the later build has other changes too.

| | median trade, ms: without; with | failures: without; with |
|---|---|---|
| only writes of up to 256 KiB are timed, and a pause is at most 20 ms | 215; 69 | 35,200; 16,500 |
| **all writes are timed, a delay fades slowly, and a pause is at most 60 ms** | 1,475; 9 | 194,700; 3,400 |

The first version left out large writes so as not to slow a load. But a slow sync makes the next write large, so it stopped pausing just when that was needed. The p99 is still 1.4 s on such a disk, probably because flushes are not paced.
The loads above ran with the first version. In a later pair on the ample disk, a load took 29.2 s with the first and 29.4 with the second, and the engines peaked at up to 1,080 and 990 MiB. Another with the second took 41 s, while the machine was compiling.

### The node whose clients waited

One machine led nothing, its disk was 88% busy, and its clients' reads took 1.2 s. **Its workers did not wait for the disk.** They took 3,700 turns a second throughout, and made no load.
To be sure, one node of six had its file system frozen while all clients used only that node. In four runs of five seconds the median read took 2.1 to 3.2 ms, against 1.9 before. The routes that a coordinator uses need no disk.

That machine served about as many reads as commits, where the workload has five for each, and it retried more attempts than it committed. So its requests were probably those that had failed on overloaded shards and were resent to any node. That is inferred, and was not traced.
A worker that does lead could wait for compaction in another way, [at the allocator's lock](one-cache.md#one-allocator).

## What stands in the way

Keys arrive in no order, so every flush spans all shards, and each row must be merged at least once more. That is 3.55 already. To get below three, the log must stop repeating a hash's name in each of its fields, which is most of its extra half, and flushes must be cut by shard, so that a shard's runs can be merged once and alone.
RocksDB does not cut a flush, so that means [ingesting the stage](sealed-chunks.md#what-comes-next) as tables.

In the last runs above, with an ample disk, each byte kept cost 1.55 in the log, 1.02 in flushes and 2.6 in compaction, or **5.2 in all.** A picker of our own could merge level 0 into an empty level and leave up to five such runs unmerged, which would make compaction 1.
With a compressed log that is about 3.1 by estimate, and a miss would ask more tables. It would also take over RocksDB's handling of failed compactions, so it was not built.

## Two leaks

- **Descriptors.** RocksDB keeps each blob file open once it has been read, and each flush makes one of outcomes. Merging them would rewrite what is meant to be written once. So [our file system](../../shell/storage/src/engine/files.cc) keeps only the 256 that were opened last, and opens any other again when it is read.
- **Bounds.** A crash could lose the report that a leaf is empty, and its bound then stayed for ever. The scrub now looks up each bound's leaf, and reports it again. So it reads the leaves of large collections twice.
