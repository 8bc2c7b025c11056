# Collecting blob files with no change of options

RocksDB's options are fixed when it opens, and its own collection of blob files is off. The reclaimer collects them with manual compactions, each of which is told how many files to empty. Nothing reads RocksDB's log, and the format of its tables is pinned at 7.

## The problem

Three losses of data had one cause: [a failed sync](../bugs/storage/failed-manifest-sync.md), [a sync that found no space](../bugs/storage/full-manifest-sync.md) and [a torn batch](../bugs/storage/torn-manifest-batch.md) of the manifest.
After such a failure RocksDB keeps the files that the manifest may list. `SetOptions` goes through the manifest's code without writing, is taken for a success, and lets those files be deleted. In RocksDB 11.8 it is the only caller that marks its edit as such a dummy.
The reclaimer called it whenever it turned collection on or off. Each fix had added a guard, and two of those matched the words of RocksDB's log.

## The options

| option | verdict |
|---|---|
| Collection always on, at a fixed cutoff | Every compaction then moves the oldest quarter of the blobs, garbage or not, which [took 10% of nine cores](larger-than-memory.md). On a full disk it could also need more than the reserve. It was not tried again. |
| Reopen the engine to change the option | Every reader and snapshot would have to stop. |
| **Collection off, and a cutoff for each manual compaction** | The C interface has both settings and the Rust library has neither, so it takes one block of `unsafe`. |

Ordinary compactions used to collect as they went. A manual one must rewrite all of a family's tables to find the values of a few blob files, so it waits until garbage is 40% of the blobs and at least a quarter of the tables' size, and then empties the older half of the files. After a mass deletion, and on a full disk, it goes on as before, to 20% and to 1%. The shares are counted for each family, where they were summed over all.

One node with 256 MiB of memory held 25,000 values of 4 KB, which is 95 MiB, and took about 900 MiB of overwrites, most of them to a few keys. The two builds, of the `quick` profile, ran alternately on three cores of a busy machine, and a seventh of the values were checked.

| three runs of each | the engine's mean size, MiB | its largest | compaction's CPU, s | MiB that compaction wrote |
|---|---|---|---|---|
| options changed at run time | 216, 202, 213 | 245, 229, 246 | 0.62, 0.68, 0.70 | 170, 192, 169 |
| manual collection | 162, 158, 165 | 227, 232, 238 | 0.91, 0.95, 1.07 | 348, 379, 402 |

So it keeps a quarter less on disk, and compaction writes twice as much, which is 0.2 bytes more for each byte that clients overwrite. Values under 1 KiB are in no blob file, so trades are not touched.

## What went with it

Two guards, `change_options`, the logger's hook and three tests went, which is 150 lines. A lint forbids `set_options` and `set_options_cf` in the crate, and a test sees that no file of options is written while blobs are collected.
A sync of the engine's that finds no space no longer stops the node unless a write reports it. RocksDB resumes by writing those files and a new manifest afresh, so nothing rests on the failed sync.

The scripts `full_manifest_sync` and `torn_manifest_batch` struck only during a change of options, and so would have been skipped for ever. They strike five seconds after a start if no change has come by then.
