# The scrub

One thread of each node reads all of its rows about once a week, through RocksDB's own checks. A replica whose rows fail is stopped and rebuilt, as after any read, unless its group has fewer than three voters. Reading 7.7 MiB a second, which is a pass over 4.4 TiB in a week, takes under 2% of a core.

## The problem

Checksums found damage only when something read it. Outcomes, history and the inventories of absent players may go unread for years, so a second replica could rot before the first was noticed, and a shard with two damaged replicas has no majority.

## How to read

| option | verdict |
|---|---|
| RocksDB's `VerifyChecksum` | It leaves out blob files, and can be neither paced nor resumed. |
| A checksum of each whole file, kept in the manifest | It would cover every byte, with sequential reads. But the files that exist have none, and those are the cold ones. Nor does a file say whose rows it holds. |
| Comparing digests between replicas | It would also find a bug that makes replicas differ, but needs a snapshot at one index on each, and a protocol. It was not built. |
| **An iterator over each group and family, 256 KiB at a time** | It checks blocks, indexes and blobs, works on old files, and names the replica. |

Only the last was built and measured. It misses filters and footers, a value that has been overwritten, and a block that RocksDB's cache or the kernel's holds. A block that is cached is not cold, and a later pass meets it.

The setting is a period and not a rate, since the risk depends on the period, and a small node then does next to nothing. The thread rests three times as long as it works. Its place is kept in a file, since a node that is restarted every few days would otherwise never reach its last shards.

## When not to act

- **A group of one or two voters** cannot be rebuilt without the replica. Stopping it would turn one unreadable cold row into the loss of a shard, so the scrub only logs and counts.
- **An error that is not a failed checksum** stops the node when a request meets it. From the scrub that would be a loop of crashes at one bad sector, so it too is logged and counted.
- The disk does not know whether the shard's other replicas are up. Damage that is found while one is down stops the shard until that node returns, or until this one is restarted.

## What it costs

One node held 150,000 players of `peak` in about 770 MiB, and served 3,000 trades and 15,000 reads a second, with every answer checked. It shared three cores with the generator, on a machine whose load was far above its cores, and was built with the `quick` profile. The three settings ran in turn, three times, for 10 s each. The files were in the page cache, so the device's share is not measured.

| period | MiB a second | % of a core | trades' p99, ms | reads' p99, ms |
|---|---|---|---|---|
| off | 0 | 0 | 14.7, 11.2, 14.3 | 14.3, 8.4, 7.1 |
| 100 s | 7.7 | 1.5, 1.8, 1.8 | 7.7, 12.5, 12.4 | 5.6, 10.9, 10.8 |
| 1 s, so flat out | 90, 78, 56 | 17, 16, 16 | 7.6, 8.1, 65.3 | 5.8, 6.7, 29.2 |

The noise is larger than any effect on latency. The one run of 65 ms may be the scrub's doing, but a trial run with it off had 68 ms.

## What went wrong

The first test on real processes passed for a blob file and failed for a table. The replica was rebuilt, but [the damaged table stayed](../bugs/storage/damaged-table-stays.md). The scrub then refused to stop the new replica, because it counted the voters that RocksDB held, and the latest were still in the stage.

The fix for that empties the stage first, and at first ignored an error in doing so. The same test failed again on a later run, in which a compaction had met the bad block before the scrub did. The engine then took no writes, the scrub counted no voters, and the idle node went on as if it were sound. That error stops the disk, as it does for any write, and `damage_that_a_compaction_has_met_first_stops_the_whole_disk` shows it.
