# Heads stay longer, and leaders get the memory

**Conclusion.** A leader keeps the heads of evicted keys in a [compact table](../../core/shard/src/mvcc/cache/heads.rs), and RocksDB caches only the indexes and filters of keys. So a miss on a hash is usually one lookup, for its leaf, and a wallet's is none.
When wallets do not fit, RocksDB's part of a worker fell by a third, and the worker's time by about 15%. On busy cores a trade took 0.33 to 0.43 of the processor time that `b6749427` needs. **The ceiling, which must be 2.5 times that build's, was not measured here on quiet cores.**

## The problem

With 400,000 players and `--memory 384MiB`, a trade and its reads made [about eleven lookups](page-cache-reads.md#where-the-time-goes-now), and eight were for heads. Each asked the filters of up to ten tables.
The leaders had 18 MiB, which is the least that they are ever left. RocksDB's cache had 72, and a key takes about 200 bytes in a leader's cache, however short it is.

## The options

Three nodes of two workers ran `peak --async` with 1,536 callers, on four cores of a very busy machine. Times there differ by a third between runs, so the profile is given in units in which the sessions and the coordinator take 20. Each row is one run of a build with the `quick` profile.

| | RocksDB on the workers | the shard | the leaders' caches, MiB | reads of tables for a trade |
|---|--:|--:|--:|--:|
| small keys outlast up to 14 passes of the hand, with RocksDB's cache as it was | 90 | 48 | 18 | 2.0 |
| the same, and RocksDB caches no rows of keys | 79 | 52 | 18 to 41 | 6.7 |
| a table of heads in place of the passes | 72 | 63 | 18 | 3.9 |
| and the blocks of deleted tables leave RocksDB's cache | 57 | 58 | 36 to 43 | 3.4 |
| and a head's bucket is fetched ahead | 55 | 48 | 25 to 70 | 3.2 |
| **and heads may take two thirds of the budget, in place of half** | 60 | 51 | 27 to 35 | 3.5 |

The last step is within the noise. It was kept because the budget swings with the write buffers, and heads that are dropped in a trough must all be looked up again.
The passes are in the commit "Try keeping small keys for more passes of the cache's hand". They lost because 270,000 heads need 55 MiB as keys, and about 10 in the table.
To store a small hash's head in its leaf was argued. It needs a migration, and does nothing for wallets, which are most of the lookups.

These are the µs of processor time for a trade on all nodes, in the two parts of one run of each build. The first two builds are more optimised than the last, and the first had the busiest machine.

| | the workers and readers | in all |
|---|--:|--:|
| `b6749427` | 459, 557 | 743, 971 |
| just before | 231, 280 | 324, 377 |
| now | 217, 232 | 319, 324 |

## The rules

- A head is in the table only while its key is not in the cache, and whatever finds a key takes its head back first. So nothing ever invalidates one.
- A name and its head must fit in 252 bytes. That a key is missing is kept too.
- Heads give way when a sweep can evict no key.
- The leaders may grow to five eighths of `--memory`, where they had three. The resident size governs them as before, so they get only what the engine is not using.

## One allocator

RocksDB used the C library's allocator, which has one arena for each 256 MiB of `--memory`. So with 384 MiB a worker that read a table shared one lock with every flush and compaction, and those have a low priority. That allocator was 3.9% of the node's time on workers alone.
[C++'s `new` and `delete`](../../shell/cli/src/allocator/cpp.rs) now go to jemalloc. `malloc` itself does not, since that [hung under libfaketime](larger-than-memory.md).

Two clusters of three nodes ran side by side on quiet cores, with one core and one worker a node, 300,000 players and `--memory 384MiB`. This is one pair.

| | trades a second | µs a trade | the leaders' caches, MiB |
|---|--:|--:|--:|
| the C library | 15,800 | 183 | 47 |
| jemalloc | 16,400 | 175 | 72 |

The caches grew because freed write buffers no longer stay in the heap. The gain in time is within the noise. Runs in turn with two workers a node gave 16,400 and 21,600 without it and 19,900 with it, so they could not tell the two apart.

## A small hash is loaded whole

To find one field, the engine reads the hash's whole leaf. A leader kept only that field, in a tree, and read the leaf again for the next. A request that runs at once now [keeps all of a hash](../../core/shard/src/eval/plan/load.rs) that fits in one buffer.
In the same pair of clusters, that made 3.3 reads of tables for a trade in place of 3.75, and 18,400 trades a second against 17,400. Two pairs of single nodes on busier cores gave 0.96 and 1.08 times the rate.

## Wrong guesses

- With no rows in it, RocksDB's cache was expected to stay small. It filled with the indexes and filters of tables that had been deleted, until `uncache_aggressiveness` was set.
- RocksDB's cache was taken for waste. It held heads three times as densely as the leaders did, and merely to empty it tripled the reads.

## What it costs

On a file system that cannot read without waiting, such as tmpfs, every miss now goes to a reader, where some found their block in RocksDB's cache.

## What stands in the way

- About three lookups of leaves remain for each trade. RocksDB's searches, with their copies and reads, are about a quarter of a worker.
- **With 5,000 items** a trade took 1,339 to 1,459 µs against 3,272, which is 2.2 to 2.4 times less, where 3 was required. Those 1,000 players fit in memory. Copying the whole inventory's reply is 27% of the node, in about ten copies between the shard and the socket. The first reads cold memory and is 8%, the reply's is 6.5%, and no other is over 2.5%.
- **After a change of leader** that was planned, the new leader has the old one's keys, but not its table of heads. After a crash it has nothing, and refills from the kernel's cache at the cost of a miss for each key. A follower that kept heads would have to decode every entry, which [it now avoids](unsorted-checkpoints.md).
