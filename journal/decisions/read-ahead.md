# Reading ahead for scans alone

**Conclusion.** The kernel's read-ahead is off again, and the engine [reads ahead by itself](../../shell/storage/src/engine/read_ahead.rs) when reads of a blob file follow each other. Lookups take a fifth fewer bytes from the device, and under half as many when wallets do not fit in memory. A cold backup is as fast as before.
**No gain in rate or latency was shown,** so this is not known to mend the comparison that prompted it.

## The problem

With TLS, history, a backup and five times as much data as memory, `peak` held [0.63 of the rate of `fd0a86f8`](release-comparison.md) within budget. The suspect was the read-ahead that had been turned on for [cold backups](cold-copies.md).
Linux takes a read for part of a scan if the pages before it are cached, which in a partly cached file is often chance.

## Method

Three nodes had two cores and one worker each, `--memory 256MiB` and a cgroup of 320 MiB. One build, in the `quick` profile, had a temporary switch for each option. For each run the nodes were restarted with their files out of the page cache, warmed for 6 to 8 s, and measured for 6 s under `peak --async`. The options took turns, and the economy was audited after each series.
The counts are from `/proc/PID/task/*/io` and the cgroups' `memory.stat`. The device's `read_ahead_kb` was 8,192, and a smaller one would waste less.

**The machine had a load of 50 to 190 on 32 cores, so only the counts can be trusted.** No run was within budget, even with every file cached.

## Lookups

| closed loop, 256 callers | the kernel reads ahead | only scans do |
|---|---|---|
| **11,000 players with filler,** 1.3 GB a node | | |
| KB that the readers took from the device, a trade | 3.2, 3.3, 3.2 | 2.5, 2.5, 2.9 |
| their reads of files, a trade | 0.57, 0.52, 0.57 | 0.51, 0.62, 0.58 |
| refaults a trade, which follow compaction | 0.42, 0.30, 0.63 | 0.17, 0.11, 0.86 |
| committed a second | 5,104, 6,056, 6,296 | 6,439, 4,928, 5,116 |
| read p99 in ms, at 3,000 a second | 12.0, 8.0, 11.3 | 12.8, 12.5, 16.2 |
| **200,000 players without filler,** 750 MB a node | | |
| KB that the readers took from the device, a trade | 25.9, 23.8, 25.9 | 10.6, 10.4, 10.9 |
| their reads of files, a trade | 1.5, 1.8, 1.6 | 1.6, 1.7, 1.7 |
| times that they slept, for a job or the device | 2.1, 2.2, 2.0 | 2.5, 2.4, 2.4 |
| refaults a trade | 4.2, 5.7, 3.2 | 2.1, 1.2, 1.2 |
| committed a second | 4,048, 3,808, 3,552 | 3,826, 3,906, 3,997 |

Three of the six runs at 3,000 a second were void, since the generator was late. A later pair at 4,000 a second went the other way, with 30.0 and 17.8 ms against 15.4 and 9.2.

The kernel's guesses were not all waste. In the second case the readers slept less with them, probably because they filled an empty page cache sooner.

## A cold backup

| 1,073 MiB, not confined | no read-ahead | the kernel's | for scans alone |
|---|---|---|---|
| seconds | 20.3, 30.5, 22.4 | 6.2, 9.7, 7.6 | 7.0, 8.5, 7.3 |
| times that the copying threads slept, in thousands | 277, 278, 278 | 1.7, 2.5, 2.5 | 5.9, 6.0, 5.6 |
| their CPU, in seconds | 9.5, 11.0, 10.5 | 2.7, 3.0, 3.0 | 3.3, 3.6, 3.7 |
| MiB that they read | 1,117, 1,126, 1,126 | 1,492, 1,829, 1,846 | 1,290, 1,362, 1,320 |

RocksDB's iterators give a blob's read no buffer, and its advice to the kernel is one setting for all files. Its C interface cannot replace the file system either. So a small file of C++ shows each read of a blob file to Rust, which follows eight runs of reads in each file. From a run's fourth read, it asks the kernel for four times what the run has read, up to 1 MiB.
No caller says that it is scanning, so the scrub, the feed and the collection of blobs are served too.

Two other ways were not built. Changing the advice on RocksDB's descriptors during a backup would spoil lookups for as long as that ran. A second descriptor for each file would double their number.

## What does not limit this configuration

With filler, a trade comes with half a read of a cold 2 KB value, which lies in a page and a half. That is 3 KB, less what is cached. **The readers are at that floor,** so blocks, indexes and filters have nothing left to give.

| suspect | finding |
|---|---|
| the device | With every blob file cached and no limit, the closed loop gave 5,569 a second, against 4,757 and 6,249 without. Under load a reader's `pread` took 0.09 ms at the median, 0.4 at p90 and 2.6 at p99. |
| the small memory | With `--memory 4GiB` and no limit, 512 callers got 7,007 a second, against 6,932. RocksDB was 3.5% of the workers' time, against 8.2%. |
| reclaim in the cgroup | In 11 s, the workers and the logs' threads spent 3 ms in it with the kernel's read-ahead, and none without. |
| readers that wait for a core | They wait about three times as long as they run. A time slice of 100 µs for them alone cut that from 122 to 187 µs a trade to 63 to 114, in five pairs. The read p99 was 9.8 to 18.6 ms without it and 10.1 to 17.3 with it, so it was not kept. |
| a miss that holds up its batch | By the code it does not, since such a read leaves the batch. |

Workers took 72% of the CPU, with a flat profile. The log took 10%, the readers 7%, and the threads that read history for the backup under 1%.

Without filler the readers have more to do, so the engine's options were tried there, twice each. None was kept, and no commit holds these switches.

| for each trade | KB from the device | reads of files | sleeps |
|---|---|---|---|
| unchanged | 10.9, 12.9 | 1.7, 1.9 | 2.4, 2.7 |
| direct I/O for flushes and compactions | 11.5, 13.5 | 1.7, 2.0 | 2.5, 2.8 |
| half the engine's cache, so that fewer pages are cached twice | 9.8, 9.2 | 2.6, 2.7 | 2.6, 2.8 |
| index and filter blocks of 4 KB in place of 16 | 11.7, 11.8 | 2.0, 2.0 | 2.6, 2.7 |
| compacting level 0 at four files, as `fd0a86f8` did | 10.9, 11.0 | 1.7, 1.9 | 2.4, 2.4 |

## What is still open

The 0.63 is one step of a coarse ladder, 5,000 against 8,000. Twice the read p99 at 8,000 passed the budget by 0.1 ms or less, and at 11,000 the newer build was no worse than the older. So the two may be about equal, which still misses the required 1.5.
Telling them apart needs a quiet machine, finer steps and runs much longer than 3 seconds, since a run that short may or may not meet a flush. `fd0a86f8` itself was not run here.
