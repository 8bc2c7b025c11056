# Storage: one log and one engine for each node

**Conclusion.** Each node has one raft-engine log and one RocksDB for all of its shards, with checks of our own to tell a torn log from a damaged one. Several details below are superseded.
A failed sync [no longer marks the directory as damaged](failed-syncs.md), [full disks](full-disks.md) can be cured and are tested, rows pass through [sorted runs](staging.md) first, and keys' headers have a column family of their own.

Every replica writes every trade, so a microsecond here is three in the figure that matters. The
disk must also never pass off lost data as a clean start.

Figures come from `cargo run --release -p tallyport-storage --example row_cost`, with options changed by
hand. The machine was busy (32 cores, load 14 to 115) and the files were in the page cache. Each
table's rows ran side by side, once: **differences under 10% are noise**. A trade there writes two
wallets, two inventory heads, a field, a tombstone and a receipt; 200,000 players hold 40 items each.

[staging](staging.md) and [log-latency](log-latency.md) tell what changed later.

The libraries were chosen in an earlier study. `fjall`'s snapshots saw half of a batch. It and
`lsm-tree` stalled a write for 200 to 800 ms where RocksDB's worst was 19, at much the same CPU.

## The log

One thread writes all that is queued and syncs once. For 8 entries of 1 KB, three runs of 4,000:

| how a file grows | CPU µs a sync | wall µs |
|---|---|---|
| appending | 130, 136, 166 | 358, 419, 652 |
| `fallocate`, as raft-engine does | 113, 148, 181 | 518, 592, 690 |
| **zeros written up to 256 KiB ahead** | 79, 70, 83 | 291, 196, 348 |
| the same, without the witness (below) | 72, 100, 105 | 182, 472, 779 |

Once the log has gone round its budget, files are recycled and need no zeros. Filling them all at
start would do as well, but not for 1,000 idle nodes on one machine.

A sync costs as much CPU as five trades' rows, so how often the log syncs matters more than anything
below. It now syncs whenever there is work. Lingering is the next thing to try, on a whole cluster.

The budget is spent in eight strides. After each, replicas are asked to discard what is more than
four strides old, and the engine is flushed if that needs it. Quiet groups are asked like any other,
and raft-engine copies aside what is left, so none pins a file.

## The engine

CPU µs to write a trade, flushes and compactions included, and for one inline attempt at a read, with
the share that needed no I/O. Three million trades, 512 MiB of memory:

| | write | absent receipt | wallet | inventory |
|---|---|---|---|---|
| receipts among the data | 15.5 | 6.0, 96% | 6.3, 78% | 41, 10% |
| **receipts in their own column family** | 15.3 | 4.0, 98% | 6.6, 81% | 43, 12% |
| + memtable insert hints | 14.9 | 3.9, 98% | 6.6, 82% | 44, 12% |
| + universal compaction | 14.0 | 4.8, 97% | 6.4, 81% | 43, 12% |
| + whole indexes and filters | 15.2 | 1.8, 98% | 5.6, 81% | 35, 12% |

Universal compaction gains little and can need twice the space. Whole filters are the quickest, but
receipts are kept for ever: once filters outgrow the cache, each miss would read a megabyte. Pieces of
64 KiB took 2.2 µs where 4 KiB took 3.0; we use 16. Short-lived ledger rows have a third family, so
that their tombstones die young (argued, not measured).

**A wrong guess.** Over half of the writing is the engine thread's, mostly cache misses in the skip
list, so smaller write buffers should have helped. With 1 GiB, 128 MiB buffers cost 15.2 µs, 32 MiB
17.6, four of 16 MiB merged 20.8, and 8 MiB 25.2: compaction takes back more. Huge pages gave 15.0.

**Whole hashes are dear,** since their fields lie in every level. Filters on the part of the name
that fields share did nothing for 200,000 players, who are all in every file (44 against 42 µs), and
helped with a million (27 against 33). Worse, most inline attempts paid that and failed. Workers now
try one in sixteen while most fail, which brought their cost to 3.6 µs a query. A reader thread still
pays in full, so the leader's own cache has to keep busy inventories.

**Large values.** Two 2 KB strings a trade, 1.6 million trades, about 550 MiB live:

| | write | wallets inline | MiB on disk |
|---|---|---|---|
| in the tables | 19.3 | 45% | 772 |
| blob files | 18.9 | 64% | 1,496 |
| **blob files, collected at 80% garbage** | 20.7 | 64% | 1,157 |
| blob files, collected at 50% | 23.6 | 60% | 744 |

(Collection now runs only while there is garbage; see [larger-than-memory](larger-than-memory.md).)
At this size blobs only keep small rows dense in the cache. They should pay with more levels: the
earlier study loaded 3 GB at 9.4 µs a row with them, and 10.3 to 16.6 without. Caching what a flush
writes raised inline inventories from 47 to 76% for 4 µs more a trade; it is off, because the leader
already holds what it wrote.

With these settings and 1 GiB, the small-row trade took 15.8 µs and an absent receipt 3.1. An idle
disk has 10 threads, 116 KB of files and 2 MB of private memory (7 MB with a 2 GiB budget), and uses
0.02% of a core. Compaction runs at nice 5: at 19 it would starve under load until writes stalled.

## Torn or damaged?

raft-engine cuts its newest file at the first bad write, whatever follows, and ignores all files
before a missing one. Either would quietly forget a vote. Its strict mode refuses an ordinary torn
tail. So we add evidence of our own:

| evidence | catches |
|---|---|
| each write ends with its number, findable in a file that does not parse | a bad write with a later one after it |
| the last synced number, in a file outside the log, itself synced twice a second | a lost tail, an old or empty log |
| the writes' numbers and the entries run on from file to file | a file that has lost whole writes, or is from [another copy](../bugs/backups/restored-over.md) |
| a digest of all groups' records and index ranges in each write | a missing file, a lost record of a quiet group |
| the node's name in both halves, and how far each log was trimmed | a foreign, empty or old engine |
| the last mark, in a [file outside the directory](old-disks.md) | a copy or restore, which must then ask its peers |

One case still passes for a tear: damage to the very last write, together with a power cut before the
witness was synced. The node then has no evidence, and [waits for its peers](../bugs/storage/damaged-last-write.md). Damage inside an older entry
or a row is found when that is read; nothing scrubs.

raft-engine panics on a failed sync, and a restart would then trust the page cache. Our file layer
catches the failure and marks the directory as damaged for good. A shortage, of descriptors for
example, is *not* damage: it can strike all nodes at once, and they must not all wipe themselves.

## A full disk

The disk says that it is full while a reserve remains. Past that it deletes a ballast file, and past
that writers wait. Tried by hand on a 64 MB tmpfs that another thread kept full for 4 s: the log
stalled for 4.0 s and, in a second run, the engine for 5.0 s. Both resumed by themselves and reopened
with all 600 rows. The tests cover only the reserve, since a mount needs privileges.
