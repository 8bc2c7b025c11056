# Data larger than memory

**Conclusion.** With five times as much data as memory, `peak` stayed within budget at 14,000 trades a second, as long as wallets and inventories fitted in memory.
When they did not, even 4,000 a second was over budget. The overshoot of `--memory` that is described here [was fixed later](memory-bound.md).
These runs were made before keys' headers got a column family of their own.

With five times as much data as memory, page cache included, `peak` should keep half its rate, and a
miss should delay nobody else. The first attempt measured neither: **the kernel killed the nodes.**

    CONFINE=640M NODE_FLAGS="--memory 512MiB" scripts/bench peak --players 32000 --filler 48 --rate 6000

`CONFINE` gives each node a memory cgroup. Each holds 3,251 MiB of rows, 5.1 times its limit. The machine
is a busy virtual one, whose host may cache what the guest cannot; a miss on a real device may be slower.

## `--memory` was not a bound

Every user of memory kept within its share, and nobody had looked at the sum. Resident MiB with
`--memory 400MiB`, during a bulk load and then `peak`, when the parts counted 170 to 260:

| allocator | resident | CPU µs a commit |
|---|---|---|
| mimalloc, with RocksDB on the C library's (26,000 players) | 710 to 940 | |
| the same without huge pages (6,000 players, as below) | 550 to 760 | 613 |
| and giving free pages back at once | 430 to 480 | 606 |
| **jemalloc for both,** giving them back within a second | 330 to 480 | 602 |

At 20,000 a second with default settings, alternating: jemalloc 324 and 332 µs a commit, mimalloc 325; three nodes
held 1.6 GiB against 2.3. So the change is free, though we had feared the loss of huge pages.

**That did not last.** As the process's `malloc`, jemalloc hung every node that ran under libfaketime ([bugs.md](../bugs/simulator/first-seeds.md)). It now serves Rust
alone. The figures here and in [endurance.md](endurance.md) are from before that. One check since, of 100 s at 7,000 a second
with `--memory 1GiB`, left three nodes holding 1.7 GiB between them.

That was still too much, and counting cannot find an allocator's half-empty pages. So twice a second a node
reads its resident size, and shrinks its leaders' caches to stay under seven eighths of `--memory`
([`memory.rs`](../../shell/server/src/resources/memory.rs)). Under `peak` it then held 409 to 454 MiB of 512.

**That left bursts.** A bulk load (512 connections, 100 KB a transaction, 80 MB/s) took such nodes to 580 to 680 MiB, and once to 869.
Limits on links' backlogs and on a second's history do not shrink with `--memory`, and are suspects. So is the second for which freed pages are kept:
giving them back at once lowered one peak from 543 to 485, but made the load 36% slower. With 2 GiB the same load peaked at 1,450. **The figures below were therefore loaded with 2 GiB, and the nodes restarted
confined, with the page cache emptied;** the command above, which loads confined, can still get a node killed.

A heap profile later cleared the links. With `--memory 256MiB`, about half of what Rust held was the load's own requests, and a tenth was raft-engine's copy of a write for each reading thread.
Over 100 MiB more was the allocator's freed pages. So a node now looks more often as it nears the bound, takes those pages back, and then cuts its caches. It also keeps 128 MiB for bursts, and smaller log writes.

| the most that any of three nodes held in a bulk load, MiB | before | after |
|---|---|---|
| `--memory 512MiB`, on tmpfs | 550, 534 | 497, 571, 585 |
| the same, the other two nodes | 508 to 546 | 466 to 492 |
| `--memory 256MiB` (the second load was the longer) | 426 | 402 |
| `--memory 2GiB` | 1,450 | 1,772 |

**This is still not a bound for a small node.** Twice, the second time with all of these changes but a smaller read-ahead for compaction, a node with 512 MiB in a cgroup of 640 was killed during the load, at last with 632 MiB of its own.
The node that overshoots is the one whose engine has fallen furthest behind its log, and what it holds then was not found. Nothing slows the leaders for such a follower,
so its log also passes its budget (1.2 to 1.5 GiB for 192 MiB, before these changes as after) until later writes trim it.

Both were found later: see [memory-bound](memory-bound.md).

## The rate within budget

Measured later, on a quiet machine: three nodes of two workers on four cores each, loaded with 2 GiB and restarted confined as above, with the page cache emptied. One run of 25 s a point, in turn.

| data | offered and committed/s | CPU µs a commit | p99 ms | read p99 | device reads/s | resident MiB |
|---|---|---|---|---|---|---|
| 3,251 MiB, mostly filler | 6,000 | 947 | 5.2 | 2.6 | 4,250 | 332 |
| | 11,000 | 573 | 6.5 | 3.7 | 9,210 | 406 |
| | **14,000** | 480 | 7.3 | **4.5** | 10,521 | 406 |
| 2,402 MiB of wallets and inventories alone | 4,000 | 2,253 | 15.9 | **12.0** | 27,404 | 485 |

14,000 a second is within budget, and just over half of the 27,000 that was aimed at in memory. No higher rate was tried, and no run in memory was made beside it.

**When wallets and inventories do not fit, the aim is missed by far.** The last row is 900,000 players with no filler (`--players 900000 --filler 0`), 3.8 times the cgroup, loaded confined and measured at once, under a profiler,
with compaction still behind and half as many reading threads as now. A trade and its reads made seven device reads, and the readers alone took 860 µs.
An inventory's fields lie in every level; storing a small hash as one row is the thing to try. (That guess was wrong: see [heads-and-fields](heads-and-fields.md).)

## The rate sustained, earlier

Three nodes of one worker on 4 cores; 12 s a point. "In memory" is the same data with 2 GiB and no cgroup.

| offered/s | | committed/s | CPU µs a commit | p99 ms | read p50 | read p99 |
|---|---|---|---|---|---|---|
| 6,000 | in memory (void) | 5,980 | 432 | 36 | 1.7 | 30 |
| 6,000 | confined | 6,000 | 422 | 25 | 1.7 | 19 |
| 10,000 | in memory | 10,030 | 304 | 123 | 4.8 | 126 |
| 10,000 | confined (void) | 9,990 | 268 | 84 | 5.1 | 95 |
| 13,000 | in memory | 13,000 | 262 | 270 | 22 | 130 |
| 13,000 | confined | 13,000 | 262 | 189 | 17 | 127 |

At 13,000 both are close to their limit.
Void runs had a generator that was late for under 2% of arrivals. The shared disk kept *both* sides out of budget, so the
ratio is of rates sustained, not of rates within budget. It is so high because of the workload's shape: 97% of a player's bytes are
filler, which one read in ten wants. Wallets and inventories still fit. When they do not
(100,000 players in 256 MiB) a commit costs about 650 µs at 5,000 a second; see [hash-layout](hash-layout.md).

In the first confined profile, compaction took 10% of nine cores. With blob collection on, RocksDB moves the oldest quarter
of the blobs whenever it compacts their keys, garbage or not, and filler lies between wallets that change all the time.
Collection is now on only while a fifth of the blobs' bytes are garbage. That profile came soon after a load, so the gain is not
known apart from the load's own backlog. Under `swap`, which rewrites 200 MB of blobs again and again, the engine levelled off at 530 to 710 MiB.

## Misses and hits

To make misses unmistakable, the three nodes together were throttled to 300 device reads a second (a `blkio` cgroup). 48 connections read random filler, while
one more read cached wallets and another wrote them. Milliseconds, p50 and p99:

| | misses | reads that hit | writes that hit |
|---|---|---|---|
| no misses | | 0.29, 0.54 | 1.08, 3.7 |
| the device saturated | 393, 700 | 0.31, 0.61 | 1.03, 3.6 |

Replies on one connection keep their order, so a hit that is pipelined behind a miss does wait for it.
