# What makes a log write slow

**Conclusion.** Slow log writes came mostly from waiting for a core behind compaction, and from freeing large files, and seldom from the disk.
So the engine's threads run in the idle scheduling class when that is safe, and files are freed in small steps. A node now also [keeps its log and its workers on separate cores](twice-the-trades.md).

**The problem.** The tail of a commit was thought to be the disk's. So each write was timed in its parts, with the thread's wait for a core read from `schedstat`
and the device's counters sampled beside it. All runs are single ones of 25 to 60 s on quiet virtual machines, three nodes on twelve cores and one disk. **Compare only within a table.**

At 19,000 `peak` trades a second a node syncs 2,700 times a second. The median write took 0.3 ms, p99 1.3 and p99.9 5.4. Writes of over 1.5 ms
filled 8% of the log's time, and **three quarters of that was waiting for a core.** The size of the files, zeros written ahead and rotation did not show.

| 19,000/s | time in slow writes | p99.9 of a write, ms | transaction p99 | read p99 |
|---|---|---|---|---|
| as it was | 8.3% | 5.4 | 9.2 | 4.2 |
| a queue that sleeps without yielding first, and `O_DIRECT` | 5.6% | 4.8 | 9.2 | 4.5 |
| + a short time slice for the log's thread | 3.8% | 3.8 | 8.0 | 4.4 |
| or + RocksDB limited to 80 MB/s, in pieces of 256 KiB | 3.6% | 4.3 | 9.8 | 5.6 |
| or + real-time priority for the log's thread | 1.2% | 1.7 | 20 | 21 |
| or + **the engine's threads in the idle class** | 1.1% | 1.7 | 7.5 | 4.4 |

Reads did not gain here: a majority hides one slow log, and two workers were nearly full ([read-tail](read-tail.md)). With three workers they do gain.

| 40 s, p99 ms of transactions / reads | two workers, 16,000/s | three workers, 22,000/s |
|---|---|---|
| before | 9.2 / 3.9 | 13.0 / 9.8 |
| the [stage](staging.md), the queue and the shredder | 7.6 / 4.4 | 12.5 / 9.5 |
| **and the idle class** | 6.2 / 3.7 | 8.2 / 6.0 |

## The idle class, safely

A thread in that class gets almost nothing on a busy machine, which [once stalled writes for 2 s](cpu-per-trade.md#tried-and-not-kept). So [a monitor](../../shell/server/src/resources/scheduling.rs)
looks at the cores' idle time five times a second, and takes the threads out when less than a fifth of a core is left for them. Linux allows that only to root or with
`RLIMIT_NICE`. Without the right they never enter, and the node says so: that is the middle row above. Keeping the threads on a quarter of the cores needs no right,
and took slow writes from 7.0% of the time to 2.5%, but caps compaction and decides for the operator where things run.

## Freeing files

What remained came with discards, and stopped all three logs at once. In a small C program, beside three threads that synced, freeing a file of 64 MB delayed a sync by up to 15 ms.
In steps of 8 MB the worst was 2.3 ms, and of 2 MB, 1.7. RocksDB can pace its deletions, but its Rust library cannot ask it to. So the [shredder](../../shell/storage/src/delete_scheduler.rs) keeps the files open, and cuts down those that have lost their names.
On `swap`, slow writes that came with a discard had filled 11% of the log's time. With all of the changes here, and faster workers, its p99 went from 34 to 16 ms.

## Two habits of raft-engine

- **A discard copies the group's whole index, and the next append copies it again.** For all groups at once, each stride held the log's thread for 30 to 85 ms. Groups are now asked in turn.
  The one run of `peak` since then had no such spike, but its host was disturbed, and its read p99 was 8.3 ms at 22,000/s.
- **It rewrites a busy group's entries** if ten purges running find some in the oldest fifth of the files. Purging at six strides with five in use sat on that line. It now purges at seven and a half, so the log takes about its whole budget.
  On `swap` the janitor went from 39 to 8 µs a trade, the rate from 14,966 to 16,113, and p99 from 17.2 to 13.8 ms.

## Tried and not kept

| | result |
|---|---|
| `O_DIRECT` (ca0db39) | the same median (0.31 ms) and the same CPU (45 µs a trade). With `O_DSYNC` too, in the C program, no better |
| at least 550 µs from one sync to the next | 40% fewer syncs, but only 15% less CPU on that thread, since sleeping costs too; the median commit took 0.2 ms longer |
| long slices for the engine's threads and a short one for the log's | slow writes 4.9% of the time, from 7.0% |

Only the first is in a commit; the others were settings.
