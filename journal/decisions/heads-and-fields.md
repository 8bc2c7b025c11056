# When wallets and inventories do not fit in memory

[larger-than-memory](larger-than-memory.md) ended with five to seven device reads a trade, and blamed the inventories' fields. That was wrong. Counting the reads by kind of row showed that
five in six were for wallets and for hashes' heads. Each is a few dozen bytes in a block of other people's items, so no cache could hold them.

The aim was `peak` within budget at 15,000 a second, with at most 2 device reads a trade, for 600,000 players in 600 MiB a node. **The budget is missed.** It holds to about 9,000 a second in short runs and 6,750 for a minute, against 6,000 for `68ee86e`.
A trade takes under two reads at first, but nearly three after some minutes of trading. See [the second attempt](#where-the-time-goes).

    CONFINE=600M THREADS=3 NODE_FLAGS="--memory 512MiB" scripts/bench peak --players 600000 --filler 0 --rate 15000

## The layout

| prototypes, at 5,000 a second | device reads a trade | log entry, KB a trade |
|---|--:|--:|
| one column family | 5.0 | 0.66 |
| **heads in a column family of their own** | 1.9 | 0.66 |
| a small hash as one row, logged whole | 2.3 | 3.6 |

The second was built ([`keys.rs`](../../shell/storage/src/engine/keys.rs)). Rows keep their names and their order, and a cursor merges the two families at one snapshot, so `SCAN`, pins, backups and Raft's snapshots are unchanged.
The losers were prototypes, and no commit holds them.

## Measured

These are single runs of 12 to 60 s on a quiet AMD virtual machine, with three workers on each node's four cores. The data, 1.9 GB a node, was loaded with `--memory 2GiB`. The nodes were then restarted
in their cgroups with the page cache emptied, and the first 20 s or more are left out. They are from before the change to the log that is described below.

| offered a second | before: reads a trade | p99, ms | read p99 | after: reads a trade | p99, ms | read p99 |
|--:|--:|--:|--:|--:|--:|--:|
| 5,000 | 3.2 | 9.9 | 5.3 | 1.9, cold start included | | 4 to 13, by the second |
| 9,000 | 3.5 | 17.9 | 9.7 | 1.8 | 17.0 | 9.8 |
| 15,000 | 2.9 | 159 | 70 | 1.9 | 199 | 85 |
| 15,000 with `ASYNC` | | | | 1.8 | 74 | 34 |

Afterwards all 3.6 million acknowledged IDs were committed, and every coin and item was in its place.

**Fewer reads did not make it faster.** At 15,000 a second the workers take 390 µs a trade and the readers 230 (275 before), which is over nine of the twelve cores before the log and compaction have any.
So threads wait for a core. A profile of a node is flat, with waking and switching threads at the top. These were tried at 15,000 a second, for 14 s each, soon after a cold start:

| | p99, ms | read p50 | read p99 |
|---|--:|--:|--:|
| unchanged | 508 | 21 | 102 |
| 5 readers in place of 12 | 537 | 18 | 91 |
| readers at a lower priority | 330 | 23 | 102 |
| two workers | 182 | 12 | 66 |
| the engine's cache at 48 MiB in place of 96 | 80 | 12 | 73 |
| the same at 160 MiB | 56 | 6.9 | 57 |
| `--memory 600MiB` | 43 | 5.4 | 41 |

None comes near the budget, and compaction left from earlier runs may favour the later rows, so none was kept. The leaders' caches were at their floor of 24 MiB, since the rest of the process took 350 of `--memory`'s 512.
The next things to try are to give that memory back to the caches, and to hand the readers a turn's loads in one batch.

## A miss delayed hits, through the log

The three nodes were throttled to 300 device reads a second, and 96 connections read random inventories. One more read cached wallets, and another sent trades on cached keys, each with a new ID.

| ms, p50 and p99 | misses | reads that hit | trades that hit |
|---|---|---|---|
| no misses | | 0.33, 0.56 | 1.3, 1.8 |
| the device saturated | 305, 1,199 | 0.26, 0.55 | 1.6, **800** |

A cluster that had just been started did not show this, and nor had [the earlier test](larger-than-memory.md#misses-and-hits). raft-engine recycles its files, and by then a confined node's page cache has dropped them.
To change part of a page the kernel first reads it, so **the log's thread read from the device once for each 4 KB that it wrote,** behind all the misses.
Now the first write to enter a page fills the rest of it with zeros ([`files.rs`](../../shell/storage/src/log/files.rs)). Turning recycling off would do too, but a sync that must also record a file's growth costs about twice as much.

| on a busy machine, with the data of [the last section](#with-filler) | before | after |
|---|--:|--:|
| MB that a node's log thread read in 12 s of `peak` | 15 to 21 | 0.02 |
| with the device saturated: reads that hit, p99 ms | 1.2 | 0.5 |
| trades that hit, p99 ms | 594 | **5.2** |
| the same with no misses | 4.6 | 4.7 |

This also takes a device read out of most commits' path, so the first table should be measured again. A miss still delays a hit that is pipelined behind it on one connection,
and a hash that is cached by the engine but not by its leader may queue for a reader with the misses.

## Where the time goes

This is a second attempt, at `ba21279` without profile-guided optimisation. At 15,000 a second a trade and its five reads took 720 µs, which is 11 of the 12 cores.
Five seconds of `perf record -g` on one node of a busy Intel machine divide that as follows.

| thread | stage | µs a trade |
|---|---|--:|
| workers | the protocol, sockets, copying and allocation | 210 |
| | polling, yielding and being preempted | 85 |
| | lookups in RocksDB that need no device, mostly of heads, and in the stage | 60 |
| | filling, searching and evicting the leaders' caches | 30 |
| | waking readers and siblings | 12 |
| readers, for 1.8 reads | RocksDB's lookups and iterators, with their allocations and copies | 110 |
| | going to sleep and waking, for a job and again for the device | 35 |
| | the page cache, its reclaim and the block layer | 45 |
| others | the log, the stage, flushes and compaction | 110 |

So a read from the device costs about 100 µs, and only a quarter of that is the kernel's I/O. No stage is large enough for its removal to leave the cores idle, which a read p99 of 5 ms needs.
The device matters too. It served 49,000 reads a second at most on that machine, and 90,000 to 100,000 on the next, and the three nodes share it.

The rates below are from a quiet AMD machine, loaded and restarted as above. Each cell has the read p99 in ms of two runs of 8 s, where the budget is 5. The rates rose in turn on one cluster.

| offered a second | `68ee86e` | `ba21279` | with time slices of 100 µs for workers and readers | with those and `--memory 600MiB` |
|--:|--:|--:|--:|--:|
| 4,500 | 4.1, 3.5 | 4.0, 2.6 | 3.7, 2.9 | |
| 6,000 | 6.4, 4.0 | 2.6, 2.2 | 3.8, 3.3 | 4.7, 5.2 |
| 9,000 | 10.3, 10.6 | **3.1, 4.0** | 5.7, 3.9 | 4.8, 4.8 |
| 12,000 | | 8.8, 13.1 | 11.0, 11.3 | 6.5, 12.9 |
| 15,000 | | 24.7, 19.5 | 133, 67 | 15.8, 35.3 |
| the readers' reads a trade | 2.9 to 5.1 | 1.4 to 2.5 | 1.8 to 2.7 | 1.5 to 2.4 |

Then came single runs of 60 s. `68ee86e` held 6,000 with a read p99 of 4.5 ms. `ba21279`, with the short slices, missed at 9,000 with 5.7 ms and held 6,750 with 3.0. It was not run for a minute without them.
The answers of these runs were not checked.

- **Shorter time slices did not help,** though they had seemed to on the busy machine. They were set from outside the process, and always ran second.
- **Larger caches barely help.** Players are drawn so evenly that leaders' caches of 130 MiB in place of 40 only took the reads from about 1.9 to 1.75.
- **Nor would a faster device be enough.** With every file in the page cache, the readers took 130 µs in place of 180, and at 15,000 a second the read p99 of most seconds was still above 5 ms.
- **Reads grow with the age of the data,** from 1.4 to 2.8 a trade over ten minutes of trading. The count is of system calls, so it includes any that the page cache served.
  The likely cause is that an inventory's changed fields spread over the levels, each of which a whole read must visit. That was not confirmed.

The design left to try stores a small hash as one row in the engine, while the log still carries only the changed fields. A whole read would then be one lookup in one file, with no iterator.
Followers would have to merge the changes at compaction. It was not built.

## A cold restart

With all three nodes restarted cold at 5,000 a second, a second's read p99 was 213, 13, 5 and 111 ms, and from the fifth second it was as it stayed. Before the split it was 737, 770, 108, 465, 32 and 12.
At 9,000 a second one node was killed, and started a second later with nothing cached. Two seconds had a read p99 of about 1,000 ms, the next ones 234, 58, 18, 15, 18 and 28, and eight seconds after the kill it was back at 5 to 12.
So a node recovers its usual latency within 10 s, but at these rates the usual latency is itself at or over the budget.

## With filler

600,000 players with 48 filler keys each would take 60 GB a node, which there was no disk for. With 25,000 players (2.6 GB a node, in 600 MiB), a trade took **0.4 device reads** at 9,000 a second, and 0.6 to 0.9 before the change to the log.
That machine was too busy for its latencies to mean anything.

**This does not show that the split survives filler.** A filler key's head lies among the wallets, so heads are 25 times as many. For 25,000 players they still fit in memory, and for 600,000 they would not.
The cure would be a third family for the heads of long strings. A head's family would then depend on its value as well as its name, and that was not built.

A run with 100,000 players was void, because its load stopped with an error when under half was stored, while two other clusters and another engine were loading on the same disk.
After their restart in 600 MiB those nodes were not healthy within 30 s. The error and the logs were not kept.

A full disk explains both. That load needs 29 GB for its three copies, and it was repeated on a volume of 9 GB. It stopped with "no answer for a minute", while `status` said that two disks of three were full.
One node's engine was by then 600 MB behind the others'. After a cold restart in 600 MiB, the nodes were moving leaderships for balance within 5 s, but they were healthy only after 29 s, in which that engine grew by 1.2 GB.
Neither is a fault of the nodes. The load's error hid the reason, and now quotes the last refusal.
