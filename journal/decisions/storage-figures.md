# Where storage stands against `b6749427`

**Conclusion.** Of storage's eight required figures, none is shown to be met by runs on a quiet machine. A rebuild is near its mark, and the one run of twelve minutes was too disturbed to show a decay. The other six are missed.

Unless it says otherwise, each figure is one run of three nodes, on cores that were meant to be quiet in a machine whose other cores and disk were busy. One build's time for a trade differed by a quarter between such runs.

| | required | measured |
|---|--:|---|
| the ceiling when wallets do not fit | 2.5 times | 1.65: 11,600 and 19,100, four minutes apart. [A quiet pair](where-the-time-goes.md#four-hundred-machines-on-the-grid) of an earlier build gave 2.26. |
| `peak` with inventories of 5,000 items | 3 times | 2.0: 1,049 and 2,084 trades a second |
| data five times memory, within budget | 3 times | 1.0 to 1.5, and the ceiling 1.16 |
| a rebuild, for each receiver | 300 MB/s | about 290 on two cores, and 165 when others took part of those |
| the log's and the engine's time for a trade | about 11 µs | 17 to 20 |
| the ceiling after 12 minutes, over the first minute's | 0.95 | not established |
| bytes written for a trade by then | 6.2 KB | 7.8 with UUIDv7, and 10.0 with random IDs |
| bytes written for each that a load keeps | 3 | [5.2](load-writes.md#what-stands-in-the-way) |

## When wallets do not fit

A trade took 245 to 302 µs on nodes of two cores. Of a node's time, RocksDB's searches on the workers were 12%, the shard's cache 5%, compaction 7% and the log 8%. The kernel took 23% on the workers alone, and half of that was waking and switching threads.
With one core and one worker a node, and three quarters of the players, a trade took 152 to 183 µs. **So small turns now cost more than misses do.** [One-cache](one-cache.md#one-allocator) has the last two changes.

## 5,000 items

With one core a node, a trade and its whole read of 290 KB took 1,369 µs against 2,721, and no load reached the disk. Copies were 23% of a node, in sixteen places. The first reads cold memory and is 5.7%, the next is 2.3%, and no other is over 1.7%.
The packets' checksums were 3.5%, writing the reply 3.7%, and the kernel's zeroing and copying for sockets 11%. Three times needs a third less, which is more than all of the copies in the process. Two replies in three also cross between nodes, which a client that routes would avoid.

## Data five times memory

Each node had two cores, TLS, history, 1,616 MiB of data and `--memory 256MiB`, and it and its page cache were confined to 320 MiB. There was no backup. Each rate ran for six seconds, and a read has 5 ms.

| trades a second | 1,500 | 3,000 | 4,500 | 9,000 | 13,500 | the ceiling |
|---|--:|--:|--:|--:|--:|--:|
| `b6749427`: the reads' p99, ms | 2.6 | 4.5 | 6.9 | 23.6 | 207 | 15,900 |
| now | 2.3 | 3.0 | 5.2 | 9.9 | 49 | 18,500 |

At the ceiling a trade took 307 µs against 355. The workers took 194 of that, in 0.65 turns, and compaction, the log and the readers about 27 each. The readers waited for a core four times as long as they ran.
The leaders' caches had 11 MiB, which is their floor, since the rest of 256 MiB goes on the program, the write buffers and the room for a burst. So this size measures small turns on two cores, and little of storage.

## A rebuild

One node was emptied beside 3,000 trades a second, and 1.4 GB were copied to it, of which about half were values of 2 KB. The better run's rate is that of loopback less the trades' part. The trades' p99 was 21 to 37 ms during it, so they were over budget.
The receiver took 1.5 of its two cores, in four equal parts: its workers, the engine, flushes and compaction. The senders' copiers took 0.95 of a core, and made one read for each large value. Ingesting tables would remove three of the receiver's parts, and [is not safe with this RocksDB](row-files.md#the-options).

## The log and the engine

At 27,000 trades a second on three shared cores, the log's thread took 10.1 µs a trade, the stage 6.1, flushes 2.2 and spills 1.9. The log took about 165 µs for each sync, so its part falls only with fewer syncs.
A third of the stage's part is decoding and sorting the entries on three replicas. Even with a free log, the rest would only just be within 11.

## Twelve minutes

Two clusters with TLS, history and a backup ran side by side, one with each kind of ID. Each had two cores and `--memory 1GiB` a node, and a steady rate between a closed loop in the first minute and one in the twelfth. Both checked clean.
**The host was badly disturbed,** so the ceilings, which rose from 21,700 to 35,900 and from 18,600 to 26,300, prove nothing.

| KB for a trade, on all replicas | the log | flushes | compaction | in all |
|---|--:|--:|--:|--:|
| UUIDv7, minutes 1 to 3 | 4.3 | 1.2 | 1.0 | 6.5 |
| UUIDv7, minutes 7.5 to 10.5 | 5.4 | 1.2 | 1.2 | 7.8 |
| random IDs, minutes 7.5 to 10.5 | 6.3 | 1.4 | 2.2 | 10.0 |
| `b6749427`, minute 8 | 3.9 | 1.8 | 6.8 | 12.4 |

Compaction no longer grows much with UUIDv7. The log is now most of the bytes. Its entries are about 3.7 KB, and the rest is because [each sync writes whole pages](direct-log.md). The kernel rounded the old build's writes in the same way, but that was not counted. Even with no rounding the sum would be 6.1, so a margin needs smaller entries.

**Random IDs will probably miss 0.95.** In a closed loop of trades alone, their compaction rose from 7 to 18 µs a trade over the first three million, which is over a tenth of the first minute's time. Their rows are still merged level by level.
