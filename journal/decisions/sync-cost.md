# What a sync of the log costs

**Conclusion.** A busy log now [spaces its syncs](sealed-chunks.md#the-log). It has since come to [write directly](direct-log.md) too, which this entry had rejected. The log already writes zeros ahead and reuses its files, so a sync is one write and one flush, and seldom commits the file system's journal.
Durable direct writes took 11 to 21% less CPU for each sync, but the log then synced more often, and its thread took as much as before.

## The problem

A sync took 85 to 130 µs of the log thread's CPU, where a bare direct write takes about 16. The guess was that it wrote metadata, which files that are allocated beforehand or reused would avoid.

## Ways to write a file

A small C program wrote 6,000 bytes and synced, 500 to 1,500 times. The counts are from ext4 with a journal, on a loop device that nothing else used, and its requests include a flush.
The CPU is from three runs on a virtual disk, whose ext4 has no journal.

| for each sync | write requests | KB | flushes | journal commits | CPU, µs |
|---|--:|--:|--:|--:|---|
| appending | 3.01 | 37.7 | 2.00 | 1.000 | 42, 53, 66 |
| into room from `fallocate` | 3.00 | 21.9 | 2.00 | 1.000 | 39, 42, 43 |
| with 256 KiB of zeros ahead, **as in a new log** | 2.03 | 16.5 | 1.02 | 0.024 | 24, 26, 44 |
| into a reused file, **as once the log has reached its budget** | 2.00 | 9.8 | 1.00 | 0 | 20, 21, 31 |
| the same with `O_DIRECT` | 2.00 | 9.8 | 1.00 | 0 | 16, 16, 17 |
| the same with `O_DSYNC` too | 2.00 | 9.8 | 1.00 | 0 | 16, 16, 17 |

`fallocate` is little better than appending, since the first write to each block must still be recorded. Writing all of the files at the start would save about 5 µs a sync until the log first wraps round, and would write up to 1 GiB to do so. It was not built.

A real node with a new log, at 5,000 trades a second on that loop device, made 2.16 requests, 1.11 flushes and 0.07 commits for each sync. That includes the engine's writes.

## Durable direct writes

`1dcec699` replaced the buffered writes and the sync by one write with `O_DIRECT` and `O_DSYNC`. Three nodes of one worker and two cores ran `peak --async` at 5,000 a second for 6 s, with new logs, on the virtual disk.
The builds had the `quick` profile and ran in turn. The machine and its disk were very busy, and two of the six runs were void because the generator fell behind.

| | CPU for each sync, µs | syncs a second, on all nodes | the first node's log thread, % of a core |
|---|---|---|---|
| buffered | 85, 126, 130 | 5,257, 2,985, 2,434 | 14, 12, 10 |
| direct | 75, 100, 105 | 5,995, 4,438, 3,082 | 14, 14, 10 |

Latency differed by less than its noise. The log syncs again as soon as it has anything to write, so a quicker sync becomes more syncs. [An earlier trial](log-latency.md#tried-and-not-kept) without `O_DSYNC` found no gain either.
In its one run on the loop device, the direct build committed the journal at 0.97 of its syncs. That was not explained.

## Where the time goes

In a profile of the buffered log's thread, `fdatasync` had 39% of the samples, and all of its writes 12%. Nearly half were outside system calls. So even a free sync would save only about 0.06 of a core on each node here, and that core is not a worker's.
