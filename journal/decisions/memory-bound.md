# Making `--memory` hold in a bulk load

**Conclusion.** Back-pressure on large commands and on log entries keeps a node within `--memory` during a bulk load. That was shown at 256 and 512 MiB, with two threads and twelve shards.
It does not hold for smaller settings.

[larger-than-memory](larger-than-memory.md) left small nodes overshooting `--memory` in a bulk load, for a reason that was not found. Watching the resident size and shrinking the caches
could not help, because the caches were already at their least.

## Where the memory went

The binary was built with jemalloc's `profiling` feature, and dumped its heap after every 256 MiB allocated. These are the means of the three largest dumps, in MiB, with `--memory 256MiB`, two threads and twelve shards.
*Load* is `tallyport workload load peak --filler 48 --players 6000`. *Sets* is 64 connections a node, each pipelining four `SET`s of 1 MiB. RocksDB's own memory and the binary's 20 MiB are not in the profile.

| stage | load, before | after the first three changes | sets, before | after the first three changes |
|---|--:|--:|--:|--:|
| clients' input buffers | 19 | 6 | 30 | 8 |
| values parsed here, in requests or in a leader's cache | 25 | 17 | 44 | 22 |
| values from other nodes, likewise | 22 | 17 | 15 | 32 |
| log entries read back from the disk | 40 | 3 | 21 | 2 |
| the engine's stage | 10 | 16 | 15 | 16 |
| all that Rust held, in the largest dump | 165 | 104 | 151 | 122 |

The largest part was a surprise. A replica kept only 512 KiB of written entries, and a bulk load's entries were several MiB. So every entry was dropped, and read back a moment later to be applied,
which makes three copies of it. **Keeping less cost more.** The limits were also per replica, with a floor, so they grew with the number of shards.

## The changes

1. **Large commands wait in their sockets** ([`large_requests.rs`](../../core/connections/src/clients/large_requests.rs)). They used to be read by all connections at once, and then refused by the coordinator or their connections closed.
   Now a command of 32 KiB or more is charged from its first bytes to its reply, and read in the order of arrival.
2. **A worker's replicas share one budget for entries** ([`memory.rs`](../../core/replication/src/memory.rs)). While it lasts they keep entries until those are applied. When it is spent they keep even shares, and take no large append.
   A follower also stops taking entries when its log is ahead of its engine by more than its backlog.
3. **An entry's size, and the threads that read old entries, follow `--memory`.**
4. **A leader's history counts the new values too.** A key stays cached while its commit is remembered, which is a second, and only the old versions were counted. In *sets*, caches that were allowed 12 MiB held 31 to 62.
5. **What is in flight to one follower follows `--memory`.** With a follower paused, a leader held 50 MiB of encoded appends for it.

We considered one mechanism for all of this: stop taking work whenever the resident size is too high. It was not built. Memory that is stuck for another reason would stop the node for good,
and the resident size is known only every 20 ms, after the memory has been allocated.

## Results

The highest resident size of each of three nodes, in MiB, each in a memory cgroup 10% larger than `--memory`. Each figure is one run, on three cores of a very busy machine.
The *before* binary was a release build and the *after* one less optimised, so the rates are only a sign that back-pressure did not cost throughput.

| `--memory` | | before | after |
|---|---|---|---|
| 256 | load of 8,000 players | 288, 278, **killed** | 210, 212, 204 |
| 512 | load of 12,000 players | 440, 349, **526** | 418, 406, 417 |
| 256 | sets for 20 s | 258, 233, 261 | 192, 185, 187 |
| | stored, and lost to closed connections | 362, and 4,366 | 628, and none |
| 256 | sets, the third node paused for 5 s in every 10 | 258, 264, 181 | 184, 193, 127 |
| 256 | sets, the third node's disk throttled to 8 MiB/s | not run | 188, 189, 122 |
| 256 | sets, the third node down for 9 s and then catching up | not run | 196, 188, 129 |
| 512 | sets | not run | 393, 386, 395 |

Most of the sets are still answered `OVERLOADED`, since 192 connections offer far more than three cores can store, and a reply is due within 3 seconds.

The simulator now checks in every run that a worker's entries, and what waits in its disk's queues, stay within the budget ([`budgets.rs`](../../tools/simulator/src/budgets.rs)).
Its first stories of a lagging follower passed with the budget taken out. They wrote the same value again and again, and an unchanged value is not logged.

## Other sizes

Three nodes of three workers and 18 shards took a bulk load with 48 filler keys a player, and then 30 s of `peak`, on a machine so busy that the first two were overloaded. Each row is one run, with no cgroup.

| `--memory`, MiB | players | the most that each node held, MiB |
|--:|--:|---|
| 128 | 6,000 | **135, 132, 131** |
| 1,024 | 10,240 | 888, 820, 813 |
| 2,048 | 20,480 | 1,685, 1,661, 1,685 |

## What is left

A node's shards [share 32 MiB for old versions](../bugs/memory/old-versions-of-many-shards.md). Each may keep one open entry however little memory there is, and each worker may always take one request of 8 MiB.
So the bound was shown only for the threads and shards above, and does not hold for the smallest settings of `--memory`.
