# What the kernel's read-ahead costs lookups

**Conclusion.** The kernel's read-ahead wastes bytes, but **it is not what limits data that is larger than memory.** Reading ahead for scans alone (`b0fbb00b`) took a fifth fewer bytes from the device for lookups, and under half as many when wallets did not fit in memory. It kept a cold backup's speed.
But it moved no rate or latency that could be measured, and it needs C++, so it was taken out again. The limit here is the workers' CPU, whose profile is flat.

## The problem

With TLS, history, a backup and five times as much data as memory, `peak` held [0.63 of the rate of `fd0a86f8`](performance-runs.md#the-rest) within budget. The suspect was the read-ahead that had been turned on for [cold backups](cold-copies.md).
Linux takes a read for part of a scan if the pages before it are cached, which in a partly cached file is often chance.

## Method

Three nodes had two cores and one worker each, `--memory 256MiB` and a cgroup of 320 MiB. One build, in the `quick` profile, had a temporary switch for each option. For each run the nodes were restarted with their files out of the page cache, warmed for 6 to 8 s, and measured for 6 s under `peak --async`. The options took turns, and the economy was audited after each series.
The counts are from `/proc/PID/task/*/io` and the cgroups' `memory.stat`. The device's `read_ahead_kb` was 8,192, and a smaller one would waste less.

**The machine had a load of 50 to 190 on 32 cores, so only the counts can be trusted.** Only one run was within budget, and a run with every file cached was not.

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

The two builds themselves then ran four times each with filler, in an order that favoured neither. The readers took 3.0 to 3.8 KB a trade before the change, and 2.6 to 2.7 after it. The closed loop gave 5,371 to 6,561 a second before, and 4,344 to 10,373 after.
At 2,500 a second the read p99 was 15.5, 14.7, 15.2 and 16.1 ms before, and 16.8, 4.6, 15.6 and 15.3 after. One run alone gave both the 10,373 and the 4.6, probably because the machine was calm for a moment.

The kernel's guesses were not all waste. In the second case the readers slept less with them, probably because they filled an empty page cache sooner.

## A cold backup

| 1,073 MiB, not confined | no read-ahead | the kernel's | for scans alone |
|---|---|---|---|
| seconds | 20.3, 30.5, 22.4 | 6.2, 9.7, 7.6 | 7.0, 8.5, 7.3 |
| times that the copying threads slept, in thousands | 277, 278, 278 | 1.7, 2.5, 2.5 | 5.9, 6.0, 5.6 |
| their CPU, in seconds | 9.5, 11.0, 10.5 | 2.7, 3.0, 3.0 | 3.3, 3.6, 3.7 |
| MiB that they read | 1,117, 1,126, 1,126 | 1,492, 1,829, 1,846 | 1,290, 1,362, 1,320 |

Confined to 320 MiB, it took 7.2, 8.0 and 7.6 seconds with the kernel's read-ahead, and 7.8, 5.1 and 8.0 with the other.

RocksDB's iterators give a blob's read no buffer, and its advice to the kernel is one setting for all files. Its C interface cannot replace the file system either. So a small file of C++ showed each read of a blob file to Rust, which followed eight runs of reads in each file. From a run's fourth read, it asked the kernel for four times what the run had read, up to 1 MiB.
That ties the build to the layout of RocksDB's classes. It may be worth it on a device that is short of bandwidth, when wallets do not fit in memory. One bound in that commit's test is too tight, and `45baf445` corrects it.

Two other ways were not built. Changing the advice on RocksDB's descriptors during a backup would spoil lookups for as long as that ran. A second descriptor for each file would double their number.

## What does not limit this configuration

With filler, a trade comes with half a read of a cold 2 KB value, which lies in a page and a half. That is 3 KB, less what is cached. **The readers are near that floor either way,** so blocks, indexes and filters have nothing left to give.

| suspect | finding |
|---|---|
| the device | With every blob file cached and no limit, the closed loop gave 5,569 a second, against 4,757 and 6,249 without. Under load a reader's `pread` took 0.09 ms at the median, 0.4 at p90 and 2.6 at p99. |
| the small memory | With `--memory 4GiB` and no limit, 512 callers got 7,007 a second, against 6,932. RocksDB was 3.5% of the workers' time, against 8.2%. |
| reclaim in the cgroup | In 11 s, the workers and the logs' threads spent 3 ms in it with the kernel's read-ahead, and none without. |
| readers that wait for a core | They wait about three times as long as they run. A time slice of 100 µs for them alone cut that from 122 to 187 µs a trade to 63 to 114, in five pairs. The read p99 was 9.8 to 18.6 ms without it and 10.1 to 17.3 with it, so it was not kept. |
| a miss that holds up its batch | By the code it does not, since such a read leaves the batch. |

Workers took 72% of the CPU, with a flat profile. The log took 10%, the readers 7%, and the threads that read history for the backup under 1%.

The features were then turned on one after another in one cluster with filler, which had 512 callers and the kernel's read-ahead. Each cell has two runs of 6 s. The later ones also had older data.

| for each trade | TLS alone | and history | and a continuous backup |
|---|---|---|---|
| CPU, µs | 419, 424 | 496, 474 | 526, 494 |
| the workers' part | 317, 326 | 352, 357 | 373, 366 |
| the part of the engine's writers, flushes and compactions | 30, 28 | 71, 46 | 91, 53 |
| KB written to the three logs | 3.1, 3.1 | 4.4, 4.4 | 4.4, 4.2 |
| KB flushed | 0.7, 0.6 | 1.6, 1.7 | 2.0, 2.2 |
| KB that compactions wrote | 0.6, 0.6 | 4.1, 1.1 | 6.1, 1.2 |

So history costs about 15%, half of it in the engine, and the backup about 5% more. TLS's own functions are 2.2 to 2.5% of all samples. The workers' hottest function is `memmove`, at 5 to 6%, and none of its callers accounts for more than a fifth of that. No cheap gain was found.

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
