# Fewer bytes for outcomes and history

**Conclusion.** Most outcomes and history are now [packed and compressed once](sealed-chunks.md), and what follows holds only for the rest.
RocksDB is built with Zstandard, and compresses the last level of the family that holds outcomes and history. There an outcome takes **41.5 bytes in place of 84.6**, and a trade's history **191 in place of 366**.
No row changes, so nothing that detects a reused ID or replays a reply was touched, and there is no migration.
It costs each replica about 0.8 µs a trade in compaction, or 4 with history on. With history on, the engine also writes 1.4 times as much.

## The problem

At 600,000 trades a second, outcomes take 13 TB a day on three replicas, and history takes four times that.
One node with six shards ran 128,000 trades of `peak --async --closed-loop --players 20000`. Its rows were then put in a fresh RocksDB with the same table options, one kind at a time, and compacted.

| an outcome | bytes | a trade's history | bytes |
|---|--:|---|--:|
| the ID, as text | 43 | old and new values, which are random | 74 |
| the rest of the name, less the prefix that its neighbour has | 7 | names of keys and fields | 72 |
| the commit's timestamp | 8 | the ID and the outcome again | 56 |
| the fingerprint | 8 | the positions of 3.4 records, and their wall times | 76 |
| the outputs, of which there are none, and tags | 5 | tags, lengths, peers, amounts and links | 59 |
| index rows | 0 | index rows, and their names in pages | 8 |
| the engine's sequence number, lengths, filter and index | 14 | the names of pages, and the engine's overhead | 21 |
| **all** | **85** | **all** | **366** |

Of an outcome, about 26 bytes are random: 9 of the UUID, 8 of the fingerprint, and the rest in the tag, the name's hash and the timestamp.

## The options

Bytes are for one trade on one replica, after compaction.

| option | outcome | history | verdict |
|---|--:|--:|---|
| as it was | 84.6 | 366 | |
| blocks of 16 KB, and a restart every 64 rows | 83.1 | 364 | Rows share only their first ten bytes, so there is little to gain. |
| the same with no filter and no blob files | 81.9 | 355 | The same. |
| the UUID in binary in the row's name (estimated) | 58 | | Not built. An ID would have two names for ever, or every old outcome would need migrating, and an outcome that is looked for under the wrong name pays twice. |
| records that leave out what their page or neighbour says (estimated) | | 220 | Not built. It is a second encoding of every field. |
| LZ4, by its own program, on 4 KB of rows at a time | 0.73 of the rows | 0.66 | It cannot shrink hexadecimal. |
| a codec of our own as a plugin, on blocks of 4 KB | 43.8 | 314 | [Reverted](#the-codec-that-lost). A plugin cannot reach blob files. |
| the same on blocks of 16 KB, with pages kept out of blob files | 42.5 | 214 | |
| that codec on each page, at the leader | | 245 | Reverted. |
| Zstandard at level 1, on blocks of 4 KB and on blobs | 43.9 | 221 | |
| the same on blocks of 16 KB | 41.5 | 216 | Each page is compressed alone, as it is flushed. |
| **level 1 on blocks of 16 KB, with pages of up to 32 KiB kept out of blob files** | **41.5** | **191** | Chosen. |
| the same at level -1; at level 3; on blocks of 32 KB | 49.8; 42.6; 41.5 | 204; 190; 190 | |

The rows came from one coordinator, whose transactions' tags resemble each other, so a cluster's history may take up to ten bytes more.

## What it costs

`a1c6950e` has these variants behind environment variables, and the examples that measured them. The figures are for one replica's engine alone, on a very busy machine. Each is the mean of one run's last four fifths.

| | µs a trade | bytes written | bytes stored |
|---|--:|--:|--:|
| outcomes alone (`receipt_cost timed 8 16`), uncompressed | 2.6 | 377 | 86 |
| the last level, in blocks of 4 KB | 4.2 | 349 | 50 |
| **the last level, in blocks of 16 KB** | **3.4** | 358 | **47** |
| every level | 5.2 | 225 | 45 |
| with history (`history_cost timed 3 12`), uncompressed | 7.1 | 1,449 | 450 |
| the last level | 9.0 | 1,220 | 358 |
| the last level and blob files | 11.0 | 1,181 | 267 |
| **the last level, with pages kept out of blob files** | **11.0** | 1,979 | **251** |

The bytes stored include the upper levels, which are a larger share of these small engines than of a real one.
On three replicas that adds about 2 µs to the 163 of a trade, or 12 with history, on threads that yield to the workers.

The last two rows are a real trade-off. Compressing blob files writes 0.6 as much, and stores 6% more. But it does its work in the flush, which writes wait for, and it would do it for values of any size. The chosen way leaves flushes uncompressed, and large values as they were.

One real node with `--memory 384MiB` ran 375,000 trades at 5,000 a second with history on, once with each build. The earlier build wrote the first 50,000 in both runs, and the node was killed at the end.

| | before | after |
|---|--:|--:|
| the whole engine, data included, in MiB | 191 | 116 |
| the most resident memory, in MiB | 227 | 228 |
| CPU of flushes; of compactions, in seconds | 0.7; 1.8 | 0.6; 1.1 |
| the trades' p99, in ms, on two busy cores | 230 | 324 |

After the restart every ID was found committed, and the feed had every trade. So short a run has few compactions, and one pair says nothing about the p99, so the table above is the better guide to the CPU.

## The codec that lost

RocksDB was built with no compression library, and rebuilding it takes half an hour of CPU, so the first design did without one. It was LZ77 after a pass that turned the last 23 characters of each UUID into ten bytes.
A hundred lines of C++ gave it to RocksDB for the last level, and leaders used it on each page of history before they logged it. `d784a60f` has the trials, and `7f487df0` the whole design with its tests.

Over three pairs of runs an outcome cost 3.7 to 4.6 µs in place of 2.7 to 3.5, and took 50 bytes in place of 86. History took 245 bytes, for 2.2% of the worker's time, and the log carried less too.
It was reverted because stored data would have rested for ever on a format of our own, and on an interface that RocksDB calls experimental. Zstandard then proved smaller and no dearer.

## Wrong guesses

- The engine's other settings were the first candidate, and gave 2 to 3%.
- A codec that knew about UUIDs was expected to be much quicker than Zstandard. It was not.
- Smaller pages from the leader were expected to save the engine work. They saved none, probably because more of them fell below the size for blob files.
- The scrub earns its allowance by the size of the files, and spent it by the size of the rows, so its passes would have taken up to twice their period. It now counts this family's rows at half. Rows that compress far better than that still make a pass late.
