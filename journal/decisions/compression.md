# Fewer bytes for outcomes and history

**Conclusion.** One small codec is used in two places. RocksDB compresses the blocks of its last level, where an outcome takes **44 bytes in place of 85**. A leader compresses each page of history before it logs it, and a trade's history takes **245 bytes in place of 366**.
The aim was half of each. Outcomes nearly reach it, and **history does not:** 0.67, where the best design that was measured gave 0.59 for far more CPU.
Neither is free. Outcomes cost each replica one or two microseconds in compaction, and history costs the leaders' workers about 2%.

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
| records that leave out what their page or neighbour says (estimated) | | 220 | Not built. It is a second encoding of every field, and its readers would have to rebuild the first. |
| LZ4, on 4 KB of rows at a time | 0.73 of the rows | 0.66 | It cannot shrink hexadecimal. This and the next were measured with their own programs, since our RocksDB is built with neither. |
| Zstandard at level 1, likewise | 0.54 of the rows | 0.57 | As small as ours, at 80 to 90 MB/s. It is the one to try if the plugin ever has to go. |
| **our codec, on blocks of 4 KB** | **43.8** | 314 | Chosen for outcomes. Most of history is in blob files, which a plugin cannot reach. |
| the same, with blocks of 16 KB and pages kept out of blob files | 42.5 | 214 | The smallest, but see its CPU below. |
| **our codec, on each page, at the leader** | | **245** | Chosen for history. It runs once and not on each replica, and the log and the network carry less too. |

The last row is from a real run of 100,000 trades. A slower run had smaller pages, and took 255. Both had one coordinator, whose transactions' tags resemble each other, so a cluster may take up to ten bytes more.

The codec is LZ77 with distances as varints, after a pass that turns the last 23 characters of each UUID into ten bytes. Extending matches backwards gained 1.3%. Matches of three bytes gained 0.1%, and skipping ahead sooner lost 14%.
It compresses, decompresses and compares about 130 MB a second, and decompresses 600.

## What it costs

`d784a60f` has every variant behind environment variables, and the examples that measured them. These are the engine's threads alone, for one replica, on a very busy machine. Each figure is the mean of one run's last four fifths.

| | µs a trade | bytes written | bytes stored |
|---|--:|--:|--:|
| **outcomes alone** (`receipt_cost timed 10 16`), uncompressed | 4.5 | 411 | 86 |
| **the last level compressed** | 6.4 | 369 | 51 |
| every level compressed | 9.0 | 235 | 48 |
| **with history** (`history_cost timed 5 8`), uncompressed | 9.6 | 1,340 | 449 |
| the last level compressed | 13.2 | 1,228 | 364 |
| the same, with pages kept out of blob files | 15.4 | 2,020 | 273 |
| pages compressed by the leader, and nothing else | 9.3 | 1,271 | 327 |
| **pages compressed by the leader, and the last level** | 11.7 | 1,236 | 295 |

The bytes stored include the upper levels, which are a larger share of these small engines than of a real one.
On three replicas the outcomes add up to 6 µs to the 163 of a trade, on threads that yield to the workers. Compressing every level would add 13, for 3 more bytes.

In a profile of a real node with history on, the codec had 2.2% of the worker's samples. A reader of the feed pays a further 0.6 µs a trade.
Two alternating pairs of runs gave 7,670 and 7,120 trades a second before, and 6,740 and 7,020 after, on two cores of a machine whose load was over 100. A third pair was spoiled, and later runs after the change gave 8,330. So the rates show nothing finer than the profile does.

## Why it is safe

- No outcome's name, value or order changes, and nothing above the engine knows that blocks are compressed. Old tables are read as they are, so there is no migration.
- Every compressed block and page is decompressed and compared before it is kept. RocksDB verifies a block's checksum before it decompresses it, and a block that fails is damage, and never a missing row.
- Only pages of up to 16 KiB are compressed, so that a load still expands to no more than it could hold before. A very busy shard's pages are larger, and stay as they were.
- The names of index rows stay outside the compressed part, so deleting a page decompresses nothing.

**The risk that remains** is that RocksDB calls its interface for compression experimental. A new version may need changes to the plugin's hundred lines of C++, which the compiler will demand. Tables record only the plugin's name and one byte for its type, and a test pins both.

## Wrong guesses

- The engine's own settings were the first candidate, and gave 2 to 3%.
- Compressing in the engine was expected to serve for history too. But each replica pays for it, again at each compaction, and keeping pages out of blob files wrote half as much again.
- Smaller pages were expected to save the engine work. They saved none, because more of them fall below the size for blob files.
- The scrub earns its allowance by the size of the files, and spent it by the size of the rows. Its passes would have taken up to twice their period, so it now subtracts what decompression added.

The last level still tries to compress pages that are compressed already, which gains 3 bytes a trade for 0.7 µs a pass. Declining those blocks was not built.
