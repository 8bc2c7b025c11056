# Winning back CPU after admission control and the new lock table

**Conclusion.** Touching fewer cache lines won back 4 to 5% of the CPU that the first admission control and the lock table had cost, which was not all of it.
The decision below to leave huge pages off is superseded: [they are now used](twice-the-trades.md).

## The problem

[Admission control](overload.md), the [lock table](lock-table.md) and `SLOWLOG` made a trade dearer. On three nodes of one worker each, with 2,048 `ASYNC` callers in a closed loop and 30,000 players,
`peak` went from 103 to 119 µs of CPU a commit, and `drop --fee --numbered` from 77 to 94. This entry tried to win that back without changing any behaviour. **It won about 4% on `peak` and 5% on `drop`, which is not all of it.**

    SERVER_CPUS=0-2 scripts/bench peak --closed-loop --async --connections 2048 --players 30000

## How it was measured

The machine was a virtual one with a load average of 60 to 130 on 32 cores, and one binary took anything from 157 to 345 µs a commit. It had no hardware counters, and nodes run under callgrind ended with a segmentation fault, which was not looked into.
So there were two measures, both of release builds with their data on tmpfs.

- **Shares of a profile.** `perf record` samples were attributed to source files, with inlined library code counted for its caller. Each figure is from one run. Files that did not change mostly moved by 0.4 points or less.
- **Pairs.** Two clusters ran at the same time on the same three cores, so that both met the same noise. The same binary on both sides gave ratios of 1.02 and 0.95. Sharing cores exaggerates cache misses.

The profile is flat, and its highest lines are the first reads of memory that has gone cold: a hash table's bucket, a cached key, a call, a lock. So most tries were aimed at touching fewer cache lines.

## What was tried

| percent of all samples, before and after | `peak` | `drop` | kept |
|---|---|---|---|
| a lock's first holder and first writer inside the lock, and not in B-tree nodes | 4.1 to 3.3 | 9.0 to 7.1 | yes |
| the cache's index holds a hash and an ID in 8 bytes, and no name | 8.4 to 6.9 | 6.0 to 5.5 | yes |
| transaction records lie in their pages, and the table holds only positions | 2.8 to 2.6 | 5.2 to 4.1 | yes |
| searching a packed hash decodes lengths inline, and compares the last byte first | 6.5 to 5.9 | 5.2 to 4.5 | yes, as it is a few lines |
| then reading one byte of each cache line before that search, so that the misses overlap | 5.9 to 5.0 | 4.5 to 3.8 | no: under 1%, and obscure |
| boxing `SLOWLOG`'s summaries, to keep their table small | 1.4 to 1.8 | 0.7 to 0.8 | no |
| boxing intents, which are 344 bytes | 1.1 to 1.2 | 2.1 to 2.4 | no |
| jemalloc's thread caches with up to 2,048 slots a size | 4.5 to 3.4 | 5.4 to 3.5 | no: pairs gave 1.09 and 1.01, and `--memory` does not count what they hold |

Boxing was a wrong guess. It replaces one miss in a large table with a miss in a small table and then another for the box. The tries that were not kept are a few lines each, and no commit holds them.

With the four that were kept, the simulator's count of each kind of answer over 500 seeds was exactly the same as without them. The cache still charges each key for the old size of its index entry, so it evicts just as it did.

| CPU a commit in pairs, after divided by before | |
|---|---|
| `peak` | 0.98, 0.93, 0.95, 0.96 |
| `drop --fee --numbered` | 0.94, 0.95, 0.96, 0.94 |

These two builds also differ by other small changes that were made meanwhile.

**Huge pages** (`_RJEM_MALLOC_CONF=thp:always` in a node's environment) did more than all of the above. The ratios were 0.92, 0.90, 0.94 and 1.14 on `peak`, and 0.91 twice on `drop`, and a node held 374 MiB in place of 352.
[Earlier tries](cpu-per-trade.md) found nothing, so the gain may belong to a crowded virtual machine. They stay off, because their effect on [`--memory`](larger-than-memory.md) and on idle nodes was not tested.

Some suspects were not worth a change. A coordinator's `Call` is 824 bytes, but copying it is about 1% of `peak`. The second lookup of a call in `deliver` and the counting of `Work` were not among the 60 highest lines.

## Where the rest is

In pairs, the build from before admission control is still much cheaper: the ratios were 1.30 to 1.40 on `peak` and 1.39 to 1.58 on `drop`. One more pair on `drop` showed that the newer build also *does* more for each commit.

| one pair on `drop`, with loading included | before admission control | now |
|---|---|---|
| commits | 103,182 | 79,402 |
| `OVERLOADED` answers | 0 | 74,060 |
| turns for each commit | 0.10 | 0.18 |
| TCP segments for each commit | 0.96 | 1.75 |

On cores this slow, 2,048 callers are an overload, and they resend what is refused. Turns are also shorter, so fewer commits share each packet and each log entry. Whether the same happens on a quiet machine was not measured.
`peak` had few refusals, but its disk janitor took 1.5 s of CPU in place of 0.1. The profile shows that as allocating the ballast file, which on tmpfs means allocating its pages.
