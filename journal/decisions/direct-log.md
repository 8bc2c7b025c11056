# Direct writes, and syncs in step with rounds

**Conclusion.** The log is still raft-engine's, in the same format. It now writes whole pages past the kernel's cache, and a lightly loaded node begins a sync just as every fourth round ends.
That takes about 15% off the log's thread at the ceiling, and from nothing to 30% at a light load, where the runs were noisy. **One wake-up for each sync was not reached, and a log of our own would not reach it.** Three of the four are the kernel's own waits for the device.

## The problem

The log's thread took about 200 µs and three or four wake-ups for each sync. That was a fifth of a trade at a [light load](light-load.md), and a third with callers that await their answers.

## What a sync must cost

A small C program made each kind of write in turn, 400 times, with 1.5 ms between them. Each wrote 8 KiB into a file that had been written before. The disk was a virtual one with a write cache and no FUA, and its ext4 had no journal. The cells are two runs on busy cores.

| | the thread's CPU, µs | sleeps |
|---|--:|--:|
| a sleep alone | 23, 31 | 1 |
| a write and `fdatasync`, as before | 93, 137 | 3 |
| the same with `O_DSYNC` | 101, 141 | 3 |
| **`O_DIRECT` and `fdatasync`** | 79, 115 | 3 |
| `O_DIRECT` and `O_DSYNC` | 74, 109 | 3 |
| the same, submitted with `io_submit` | 29, 43 | 0 |
| the watermark, and the evidence | 7, 10; 4, 6 | 0 |

So a sync costs its sleeps, and little else. They are for the data, the flush and presumably the inode, whose time has changed. In a profile of a node, telling the virtual device of those requests was 23% of the thread, and no other function had over 2.4%.

| option | verdict |
|---|---|
| The worker submits the write asynchronously | Rejected from the probe. A kernel thread must then wait for the same requests, so the node would only look cheaper. A worker could also block in `io_submit` on a sick disk. |
| `O_DSYNC` in place of `fdatasync` | It saves 5 µs, and the fault tests could no longer fail a sync by itself. |
| The gathered thread syncs during its pause | Argued. It saves one wake-up, but a hung disk would stop a worker. |
| A log of our own | Argued. It could save part of what is outside system calls, which is under half of the thread and about 5% of a trade at a light load. Every earlier log would need a migration, and recovery and salvage would be new. |
| **Direct writes, and fewer syncs** | Built. |

## What was changed

- [`pages.rs`](../../shell/storage/src/log/pages.rs) keeps the last page, and makes one aligned write with any zeros ahead. A write of over 1 MiB still goes through the cache, and so does any on a file system that refuses direct ones.
- [`beat.rs`](../../shell/storage/src/log/beat.rs) has the end of a round release the log. With rounds 1.4 ms apart, an append waited about 3.2 ms for a timer of three rounds, the sync and the next round. In step with four rounds it waits about 3.15. That is arithmetic, and the medians below agree.
- A write has each group's header once, however many of its appends it carries. That was not measured apart.

## Measured

The builds had the `quick` profile and ran in turn, twice, on four cores of a busy machine. Times are the log's thread's, on all nodes.

| | before | after |
|---|---|---|
| 3 nodes, 1,024 callers with `ASYNC`: µs a sync | 159, 143 | 132, 123 |
| µs a trade | 21.1, 19.4 | 18.3, 17.1 |
| 8 nodes at 375 a second each: µs a trade | 193, 222 | 168, 155 |
| syncs a second on each | 399, 439 | 455, 308 |
| the median trade, ms | 11.7, 13.9 | 11.5, 11.7 |
| 3 nodes, 32 callers: µs a sync | 78, 81 | 86, 81 |
| the same in one build, by a switch | 102, 89 | 90, 91 |

At first a node with a thread for each worker could sync after two and a half intervals, since some thread's round is always just ending. It now waits for three, as it did before.
Three later runs on overloaded cores still made 393 to 466 syncs a second, for 181 to 193 µs a trade, and the build before made 370, for 182. Presumably the nodes then left one thread or their pauses. **So the gain at a light load was seen only in the calmer runs.** Small writes gain nothing that could be told from the noise.

## What it costs

A follower that lags is served from the device, and a restart reads the log from it. In return, up to 1 GiB of the kernel's cache is left for the engine's tables.
A device's error now shows in the write. If it says that there is no room, the write is repeated, which is safe since no page was cached. The newest file is still [copied at each start](failed-syncs.md), because long writes are cached.

## What stands in the way

- A lightly loaded node's log is now about a sixth of its cost, so even a free one would leave 0.3 of `b6749427`, where the aim is 0.15. The rest is its rounds, of about 350 µs each on cold caches.
- The reads' p99 there was 6.6 to 7.0 ms in the calm runs, with rounds 0.9 ms apart. A read takes two round trips between paused nodes, and one that meets an intent waits for its trade. [No interval](light-load.md#pauses-alone) kept it within 5 ms at that load.
- Callers that await their answers keep the log syncing without a break, up to twice for each trade. Spacing it from 4,000 appends a second, in place of 16,000, took a quarter of the syncs away. One run of 32 callers then committed 16% more and a disturbed one 40% fewer, so that was left as it is.
