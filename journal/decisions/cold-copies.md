# Copying data that is not in memory

**Conclusion.** The kernel reads ahead in the engine's files, which makes a cold backup 4 to 6 times as fast here. A restore runs twelve jobs, which gains a fifth. What that read-ahead costs lookups [was counted later](read-ahead.md).

## The problem

A backup of 2 KB values that were not in the page cache made one read for each value, and ran at 27 to 65 MB/s. RocksDB tells the kernel that its reads are random, and its own read-ahead covers tables but not blob files.

## Figures

`scripts/wide-timings backup` copied 585 MiB from three nodes on nine cores that were also compiling. The builds ran in turn, and the newer had no link-time optimisation.

| seconds | `fd0a86f8` | after |
|---|---|---|
| a cold backup | 9.0, 9.1, 10.5 | 2.0, 2.2, 1.7 |
| its restore | 3.0, 3.0, 2.9 | 2.5, 2.8, 2.4 |

On a still busier machine the new backup took up to 3.1 seconds. There, one build restored in 5.0 seconds with four jobs and 3.5 with twelve.
The aims were 8 and 2 times. The backup now runs at about 300 MB/s with four jobs, and more would take CPU from trades. A restore checks every byte first, and then three replicas write each byte twice to one shared disk.

## The cost

Reads that happen to be adjacent are taken for a scan, and an earlier trial of `peak` on data larger than memory read about 30% more bytes. RocksDB has no such setting for one iterator.
