# A worker reads what the kernel has cached

**Conclusion.** A worker that misses a key reads RocksDB's tables itself, as long as every page that it needs is in the kernel's cache. Only a read that needs the device, or a large value, goes to a reader thread. With [leaves](leaves.md#on-a-cluster), that took the readers' time for a trade from about 100 µs to none, and the workers' did not rise. **The ceiling when wallets do not fit is only 1.41 times that of `b6749427`, where 2.5 was required.** That is one quiet pair of runs, of 11,375 and 16,025 trades a second, with 400,000 players and `--memory 384MiB`. [One cache](one-cache.md) has since removed most of the lookups.

## The problem

With a small `--memory` the ceiling halved though every file was in the page cache. A worker tried RocksDB's own cache, failed, parked the request and woke a reader. That searched the same tables again, and woke the worker. The read itself takes 1.5 µs.

## The options

| option | verdict |
|---|---|
| Hand over a turn's misses together, and answer them together | Half built: a turn's loads take the queue's lock once. Answering together would make each wait for the slowest read of the device. It also leaves the second search and the parked request. |
| One `MultiGet` for a turn | Argued. A turn's few misses are in different groups and families, so they share no block. |
| Mapped files | Argued. A worker would wait in a page fault, and a failed read would kill the process. |
| **Reads that fail where they would wait** | Chosen. |

RocksDB already had [a file system of ours](../../shell/storage/src/engine/files.cc). On a worker it asks `cachestat` whether the pages are there, which takes 0.45 µs, and then reads with `RWF_NOWAIT`. Such a read alone would start to fetch missing pages, and can then wait for a place in the device's queue.
A kernel before 6.5 lacks the first call, and makes only the second. A file system that lacks the second, such as tmpfs, sends every miss to a reader, as before.

Receipts are left out, since their blocks may be compressed. Indexes of keys are searched by interpolation, since keys lie where their names hash to. That was not measured apart.

## Where the time goes now

This is a flat profile of one node on busy cores, with 200,000 players and `--memory 288MiB`. A trade and its reads took 366 µs and made about eleven lookups. The leaders' caches had 23 MiB.

| | share of the node |
|---|--:|
| the worker: RocksDB's searches | 24% |
| the stage, and merging leaves | 2% |
| copying, comparing and allocating, some of which is for those | 11% |
| the shard | 11% |
| the kernel | 8% |
| the rest | 22% |
| the log | 10% |
| the engine's threads | 11% |

So even free lookups would not reach 2.5 by themselves.

## Wrong guesses

- **The first version read blob files too.** RocksDB opens one at its first read, under a lock. On a hung disk a reader could hold that for ever, and a worker would have waited for it. No option forbids blobs while it allows tables, so the cache of blobs now gives a worker a stand-in, and its answer is thrown away.
- **One cache in place of three was not reached.** RocksDB's cache still takes the blocks that a worker reads, since it cannot be told to keep only indexes and filters.

## What comes next

A miss now costs what RocksDB's search does, which is mostly waiting for memory in each table's filter and index. So make fewer. A head takes a tenth of an inventory's room in a leader's cache, yet both are evicted together. Let heads stay longer, and give the leaders most of RocksDB's cache.
