# Outcomes and history are written once

**Conclusion.** A spill packs a shard's timed receipts and its pages of history into chunks of 32 KiB, which RocksDB keeps in compressed blob files and never rewrites. With cheaper merges, the engine's time for a trade fell to about 0.75 in its own benchmark. On a young cluster, the log and the engine together fell only to 0.8 or 0.9, where 0.55 was required. With history on it writes half as much, and its cost stayed level over four million trades. No longer run has been made.
What is left is RocksDB's cost for each row of a key, which [leaves](leaves.md) have since lowered. Of [the plan](#what-comes-next), see also [page-cache-reads](page-cache-reads.md) for step 2, [row-files](row-files.md) for steps 3 and 4, [load-writes](load-writes.md#two-leaks) for step 7 and [direct-log](direct-log.md) for step 8.

## The problem

At `b6749427` the engine took 35 µs of a trade on three replicas, and the log's thread 9. With history on, compaction rose from 30 to 90 µs in eight minutes, and 12 KB were written to keep 0.85.
Rows that are only appended shared one levelled family, ordered by shard first, so every flush overlapped all of the level below. They also counted towards a shard's size, so a shard with 8 MiB of keys was split again and again.

## The options

Only the last was built. The others were argued.

| option | verdict |
|---|---|
| Order the keys by time before shard, so that compactions are only moves | Every copy, split and removal of a shard would seek once for each span of time. Each row would still pass through the write buffer and a flush, and old rows would need converting. |
| Cut tables at each shard, so that they can be moved down whole | Level 0 still spans every shard. Late IDs make neighbouring tables overlap, and one overlap rewrites both. |
| Write tables ourselves and ingest them | That is atomic with a shard's other rows only if those are ingested too. An ingestion waits inside RocksDB, which a write must never do on a full disk. |
| Files of our own beside RocksDB | They would need their own manifest, snapshots, scrub and handling of failed syncs. |
| **Chunks, as values in blob files** | Chosen. |

A blob file already is a sealed file. It is written by a flush, atomically with the shard's applied index. Each value has a checksum and is compressed by itself, and the file is deleted when no key points into it.
Large values have long lived in such files, so the rules about full, damaged and failing disks cover them. RocksDB compacts one key for each 350 outcomes. Outcomes and history have a family each, since they expire at different times.

## The rules

The disk's contract did not change, so the core and the simulator know nothing of chunks. The engine is tested against the same ordered map that the simulator uses, through crashes, snapshots and copies, and each rule has a mutant. [`sealed.rs`](../../shell/storage/src/engine/sealed.rs) states them.

- **Only rows beyond a shard's last chunk are packed.** A late ID, an overwrite, a value of 32 KiB and an ID from the future stay loose, as ordinary rows. So a client with a wrong clock costs what it did before, and nobody else pays.
- **Nothing is migrated.** An earlier disk's rows are simply all loose. Opening it for writing adds the two families, and a crash between them is harmless. A family that is missing though a shard has a mark for it is damage.
- **A file goes only when all of its rows have been deleted.** The leader deletes each outcome by its own UUID's time, as before, so no rule about files can retire an ID early.
- **A new ID reads nothing.** It lies above the time of its shard's last chunk. An older one costs one seek and one chunk, which its neighbours then find in the cache.
- **A deletion must read its chunk.** If that is damaged, only that shard stops. Its stage is kept, so that reads stay right until it hears.
- **Only keys count towards a split.** A node reports how many of its bytes are keys.

## Measured

    cargo run --profile timing -p tallyport-storage --example engine_cost -- memory=1024 trades=4000000 [history]

This drives one replica's engine alone, on a machine whose cores were all busy and partly stolen, so times differ by 10% or more. Each cell is one run, in µs and bytes written for a trade.

| | without history | with history |
|---|--:|--:|
| before | 8.9, 444 | 23.7, 1,776 |
| chunks alone | 9.0, 335 | 15.8, 868 |
| by quarters of those runs: before | 4.6, 8.1, 14.1, 8.7 | 15.4, 31.6, 23.3, 24.5 |
| by quarters: chunks alone | 5.5, 10.2, 10.7, 9.7 | 15.8, 15.9, 15.1, 16.2 |

The pairs below ran side by side, and so shared their noise. Those without history had `memory=2048`.

| | before | after |
|---|--:|--:|
| merging runs with one comparison for each tie, 2 million trades | 6.6 | 6.1 |
| then eight runs at a time, and less in the write buffer's filters | 6.1 | 6.0 |
| or sixteen at a time and no such filters, which was not kept since it slows reads | 6.1 | 5.7 |
| everything, 4 million trades | 7.3, 307 | 5.5, 240 |
| everything, with history, 3 million trades | 18.3, 1,733 | 14.0, 949 |

Of the last 5.5 µs, the stage and the write buffer take 3.2, flushes 0.9 and compaction 1.3. With history, compaction is still 5.9, and none of that is history. Its chunks fill the write buffer, so the keys are flushed and compacted twice as often.
Just after a flush, an ID that was in flight may lie within the last chunk, which must then be read once. That was 1 to 3% of the benchmark's few lookups, where it had been under 1.5%.

### On a cluster

Three nodes of three workers and `--memory 2GiB` ran `peak --async` with 100,000 players and no history, on a quiet machine of 32 cores. The builds before and after all of this took turns, three times. Times are in µs a trade, for all nodes.

| | before | after |
|---|---|---|
| 3,072 callers for 25 s: thousands of trades a second | 92, 109, 99 | 101, 97, 115 |
| the log and the engine together | 33.6, 29.0, 29.3 | 26.8, 26.7, 23.3 |
| of which the log | 10.9, 9.5, 10.4 | 9.9, 9.8, 8.2 |
| of which compaction | 6.9, 5.3, 4.7 | 4.3, 4.4, 3.7 |
| bytes written | 4,330, 4,192, 4,327 | 4,097, 4,197, 4,074 |
| 20,000 a second: the log; the median trade in ms | 61, 61, 61; 3.7, 3.8, 3.6 | 54, 52, 49; 3.9, 3.9, 3.9 |
| 64 callers: the log; trades a second | 130, 125, 128; 9,919, 9,336, 9,764 | 102, 108, 95; 9,454, 9,404, 9,621 |

## The log

A sync costs the same whatever it carries, and a quarter of it is waking the device and other threads. So while at least 16,000 appends a second arrive, writes [start at least 500 µs apart](../../shell/storage/src/log/spacing.rs). A quiet log, one client's, and a disk that takes that long anyway never pause. A node with many peers [spaces them further](light-load.md).
That caps the log at 2,000 syncs a second, and can add half a millisecond to a round. Below the ceiling it saved 15 to 20% of the log's thread, for 0.2 ms on a trade and about 2% of the rate of 64 callers. At the ceiling it saved little, since turns are long there already.

## Wrong guesses

- Outcomes were taken for most of the compaction in `peak`. They were a small part. The rest is the inventories' fields, four million rows that are rewritten after every eight flushes.
- The first version rewrote a chunk at every deletion. A split that takes one slot in a hundred deletes a row from every chunk, so one write could have held all of a shard's outcomes in memory. Hence the masks, and a limit on what one write rewrites.
- The test against the ordered map took a crash to lose the last checkpoint, and failed in one run of ten on a busy machine. The engine had flushed by itself, as it may, so the test now asks which checkpoint was kept.
- Four fifths of `MemTable::Add` were cache misses in the write buffer's filter, and not in its skip list. Without any filter the engine was a few percent cheaper still, but every cold read would search the list.

## What comes next

This is the plan for the whole of storage, in the order of gain. The figures are estimates.

1. **A hash's fields in chunks.** A field costs RocksDB about 1.4 µs, and a trade changes two. A miss walks 40 rows in up to ten tables. With up to 128 fields in one row, a miss is one `Get` and compaction handles a fortieth of the rows.
   Followers must not read in order to write, so either the leader logs whole chunks, or changes are merge operands. Build both. Only the leader knows when to divide a chunk, so this is a change to the shard's rows, and old rows can again stay loose beneath.
2. **Misses in batches.** Once a miss is one `Get`, a turn's misses can be one `MultiGet`, and RocksDB's cache need hold only indexes and filters.
3. **Flush the stage as tables.** The stage is sorted already, so the write buffer only costs about 1.2 µs a trade and two thirds of the memory for writes. That needs an ingestion that is atomic across families and never waits, which the Rust library lacks.
4. **Ship files.** A sender writes a snapshot's keys as tables, and sends chunks as they are. The receiver ingests the tables with the code of step 3. Today a copy is unpacked and packed again.
5. **Retire by prefix.** Retention reads and deletes each row, at most 512 at a sweep. The engine already takes the deletion of a span of time, and could drop its inner chunks unread.
6. **IDs without a time** are still levelled rows, whose cost grows as the logarithm. They no longer share their levels with history.
7. **Merge small files.** Each flush makes one file for outcomes, which is kept open once it has been read. That is about 10 MB with `--memory 2GiB`, so a terabyte needs 100,000 descriptors.
8. **A log of our own,** written directly. The log is now the largest part, and at a light load nearly all. Its time is mostly the cost of each sync, which raft-engine's buffered writes cannot bring down to a direct write's.
