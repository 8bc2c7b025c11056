# A stage before RocksDB

**Conclusion.** Committed rows are merged in sorted runs in memory before they reach RocksDB. That cut the engine's CPU for a `peak` trade from about 65 µs to under 30.
The test against a loss of power, which the last paragraph asks for, [has since passed](slow-nodes.md#power-loss) on virtual machines.

**The problem.** On `peak`, the engine's thread, flushes and compaction took about 60 µs of a trade's 360. Most of the engine's share was cache misses
in RocksDB's skip list. RocksDB's own log showed what was being inserted: 8.5 rows a trade on each replica. Five were data, mostly the same wallets and
hash heads again and again. Two and a half were ledger rows and their tombstones, which live for about a second and so outlast a checkpoint.

| option | |
|---|---|
| insert hints, smaller write buffers, universal compaction | [measured earlier](storage-engine.md#the-engine): little gain, or a loss |
| checkpoints ten times as far apart | argued: a new leader waits for its checkpoint, and a leader's cache cannot let go of what is not stored |
| building table files and ingesting them | argued: the library has no way to ingest into three families atomically |
| a hash table of recent rows | argued: it cannot answer a scan, and readers would wait for its writer |
| **sorted runs in memory** | built |

A checkpoint was already sorted. Now it is kept, packed, as a [run](../../shell/storage/src/engine/run.rs), and merged with earlier runs as in a binary counter.
Runs never change, so a reader takes a list of them and lays it over RocksDB's rows. When memory or the log's budget calls for it, a group's
[stage](../../shell/storage/src/engine/stage.rs) goes into RocksDB as one sorted write. It took the place of one of three write buffers, and the disk's contract did not change.

## What it saved

CPU µs a trade, on three replicas together. The engine's column includes the janitor, which makes most spills.

| | engine | flushes | compaction | sum |
|---|---|---|---|---|
| `peak`, three spans of 150 s in turn: before | 45, 49, 44 | 5.6, 5.5, 5.5 | 10, 12, 22 | 61, 66, 71 |
| after | 16, 17, 17 | 1.1, 1.4, 2.6 | 7, 10, 11 | **24, 29, 30** |
| `peak` at 22,000/s, the 40 s after a load: before | 35 | 5.5 | 13 | 54 |
| after | 18 | 2.6 | 15 | 36 |
| `swap`, 50 s: before | 77 | 22 | 33 | 131 |
| after | 56 | 12 | 24 | 92 |
| `swap`, 40 s on another host: the same | 65 | 12 | 20 | 96 |
| and [purging later](log-latency.md#two-habits-of-raft-engine) | 32 | 13 | 25 | **70** |

One run each. The long pair ran side by side at about 8,000 a second, on tmpfs on an overloaded machine, so only their CPU means anything. The others had a quiet machine and a disk.
"After" includes other changes to the [log's neighbours](log-latency.md). Just after a load, compaction looks no better, because more of the load is still to be compacted.

**The aim was to halve these and the log's thread together, and that was missed.** The log's thread still takes 40 to 55 µs: about 100 µs for each sync, mostly in the kernel and the hypervisor.
Counting it, `peak` saves about a third in a long run, and `swap` about as much.

## What it costs

- A lookup has more places to look. Searching the runs for absent receipts took 3.5% of a worker, until each run got a filter.
- Large values gain little, and are copied once more. On `swap`, half of a spill's time is the kernel clearing fresh pages.
- A flush covers more trades, so a restart typically replays more of the log. The bound is the same: half of the log's budget.
- A view spills its group first, so opening a snapshot can take some tens of milliseconds (by arithmetic).
- With `--memory 2GiB` a node now reaches 750 to 1,000 MiB on `peak`, where it reached 700 to 750.

The stage and the changes to trimming have been tested against killed processes, and **not yet against a real loss of power.** How the log is written and synced did not change.
