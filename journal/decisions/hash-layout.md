# A hash: one row a field, or one value?

**Conclusion.** A hash has one row for each field in the log, but the engine now packs those into [leaves](leaves.md). This first attempt at one value for a whole hash saved 7% on small inventories that miss the cache, but failed on large ones.
A large hash is deleted by one range deletion, whose threshold is now 1,024 fields or [256 KiB](../../docs/reference/commands.md#limits).

An inventory is traded one item at a time and read whole. With one row a field, a trade is cheap at any
size, but a whole inventory lies scattered through the engine's levels and takes about 40 µs to load
([storage-engine](storage-engine.md)). One stored value turns that round. Both were built. **Rows stay.**

## The other side

The commit "Try a hash as one stored value" keeps all of a hash's fields in one sorted RocksDB value when
`TALLYPORT_PACKED_HASHES` is set, and the next commit removes it. The log still carries single fields,
which reach the value as merge operands, so no write reads. Leaders were left as they are: one that
lacks a field asks for that field. It passed the workload's checks. It was not made fit for `SCAN`.

## Figures

Three nodes of one worker share 4 cores. The files are on tmpfs, since the disk was in use, so these
are costs in CPU and none in I/O. Single runs of 13 to 15 s on a busy machine; a repeat differed by 5%.

    THREADS=1 SERVER_CPUS=0-3 NODE_FLAGS="--memory 256MiB" \
      scripts/bench peak --trades-only --players 400 --items 10000 --rate 5000

CPU µs a commit, all nodes together. Fixed costs weigh more at the lower rate, so compare along a row.

| | offered/s | rows, 10 items | rows | one value |
|---|---|---|---|---|
| trades, 10,000 items, all in the leaders' caches (2 GiB) | 10,000 | 240 | 286, 296 | 254 |
| trades, 10,000 items, mostly not cached (256 MiB) | 5,000 | 417 | 520 | 912, and **only 3,400/s**, p99 3.4 s |
| `peak`, 100,000 inventories of 40, mostly not cached (256 MiB) | 5,000 | | 634, 667 | 617, 597 |

- **A trade on 10,000 items costs 1.2 to 1.25 times one on 10.** The inventories' size is not the cause; their total is.
  Four million items must be compacted (54 to 60 µs) and sometimes fetched (30 µs), and four thousand need neither.
- **One value saves about 7% where small inventories miss the cache,** and loaded them in 6 s instead of 10.
  The reader threads took 67 µs a commit instead of 89. We had expected more; its read p99 was no better
  (36 and 39 ms against 28 and 22).
- **One value fails on large hashes.** Every miss on one field reads and merges 550 KB. Its good figure in the
  first row is flattered: nothing missed, and no flush fell within the run.

Keeping the whole value in the leader after a miss would not cure that, since these hashes do not fit.
Packing only small hashes would keep the 7%, for two layouts and a conversion between them in every
path that reads rows. That was argued, not built.

## Size or total?

To tell them apart, the same four million items were also dealt out ten to a player. CPU µs a commit, summed over the nodes' threads, on 12 cores
and a disk, with everything cached. Each row is one sitting of single runs, on a different build, so compare along a row.

    scripts/bench peak --trades-only --filler 0 --players 400 --items 10000 --rate 12000

| | 400 × 10 | 400 × 10,000 | 400,000 × 10 | 10,000 items against 10: as many players | as many items |
|---|---|---|---|---|---|
| 20,000/s for 14 s, under `perf` (void: the generator was late) | 322 | 388 | 384 | 1.21 | 1.01 |
| 12,000/s for 14 s, in which the large hashes were not flushed | 432 | 460 | 525 | 1.07 | 0.88 |
| 12,000/s for 20 to 32 s | 522 | 592 | 564 | 1.13 | 1.05 |

**A large inventory costs about what a small one does, in a store of the same size.** Of the last row's 70 µs, 54 are the engine's: four thousand rows are overwritten
before they ever reach RocksDB, and four million must be written and compacted. Another 13 are the workers', and in the profile half of that was searching a tree of
10,000 fields. A hash table might save that 1 to 2%. It was not built.

## Deleting a vast hash

Deleting a hash named each of its rows, so one of more than 32 MiB could be neither deleted nor left to expire, and any large one was first loaded whole.
Now a hash or set of more than 1,024 fields, or 8 MiB, goes by one logged change, `DeleteAll`, which the engine turns into a RocksDB range deletion. Nothing is loaded.

- **Older snapshots cannot undo it,** since the leader never saw the fields. A read from just before the deletion is told that its versions are gone, and starts again,
  as it does after an election. A pin that is being made at that moment is lost and tried again. A finished pin keeps the hash.
- **Smaller hashes go row by row as before,** because every range deletion slows all reads a little until it is compacted away.
- **A generation number in each field's name,** with a sweeper, would avoid range deletions. It would also lengthen every row and add a kind of garbage to
  track through moves and backups. That was argued, not built.
