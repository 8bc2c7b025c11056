# Growth, crowds, splits and lost nodes on real processes

**Conclusion.** A crowd, a split of 5 GB, a lost zone and five replicas met their aims. Growth misses its p99 for two seconds, and repair reaches 280 MB/s of the 400 that are wanted. Neither miss has been fixed. [The manual](../../docs/operate/placement.md#measured) has the latest run of each case.

All runs used `scripts/growth` and the `quick` build, on a machine with a load average of 100 to 300. Its disk writes 2.4 GB/s. A p99 of 485 ms was once seen there while nothing was happening.

## Three nodes become 24

The first three nodes share an eighth of the nodes' cores, which here is one, while their capacity is measured. Every run ended with 48 shards, led by all 24 nodes.

| cores | trades a second | worst p99, ms | p99 once settled, ms | failed | last move | |
|--:|--:|--:|---|--:|--:|---|
| 4 | 300 | 1,286 | 105 to 230 | 1 | 45 s | The nodes had too few cores. |
| 15 | 1,561 | 881 | 150 to 350 | 0 | 44 s | Other work had most of the cores. |
| 16 | 1,234 | 251 | 25 to 59 | 0 | 48 s | Other work had some. |
| 12 | 2,241 | 287 | 27 to 49 | 0 | 36 s | The cores were quiet. |
| 12 | 2,241 | 37 | | | | With `--no-auto-split`. Only the first 26 s and 35 moves were run, unchecked. |

So the splits cause the two bad seconds, and the moves alone do not. In those seconds the first three nodes made ten cuts, seven moves and seven leader transfers. A lone cut of 100 MB delayed nothing by over 29 ms.
Which wait is responsible is not known. The next things to try are one split at a time on each node, and splitting only after the moves.

## A crowd

| trades a second | the busiest node's shares, every 5 s | splits |
|--:|---|--:|
| 847 | 2.44, 2.18, and then 2.07 to 2.21 | 0 |
| 3,000 | 2.44, 2.18, 2.13, 1.84, 1.45, 1.42, 1.37, 1.30, and then 1.20 to 1.27 | 2 |

The first run misses because its two shards stayed under the floor of 5,000 requests a second. Such a shard strains no core, and a split is never undone, so the floor stays. For the same reason three nodes wait 30 s, and not 6, before they split a busy shard.
Three nodes under 2,901 trades a second for 48 s split nothing.

## A split

Each run had 1,000 trades a second, and three nodes on three cores.

| size | copy | at the cut | |
|--:|--:|---|---|
| 0.1 GB | 1.6 s | The longest request took 29 ms. | |
| 0.5 GB | 7.5 s | The longest request took 86 ms. | |
| 5 GB | 71 s | That second's p99 was **315 ms**, and later ones up to 140. | Compilers shared the cores. It was stopped for want of disk. |
| 5 GB | over 64 s | It was not reached. | It began 20 s late, probably because one node's files were on a small volume in memory. |
| 5 GB | 76 s | A write took 11 ms, and no second's p99 was over 42 ms. | The last check was stopped for want of disk. |

So no run of 5 GB has had its coins counted afterwards. The last judged each answer as it came, and found none wrong. Such a run takes 32 GB without its backup.

## A death among 18

| cores | trades a second | data | time | MB/s | most gained, in requests |
|--:|--:|--:|--:|--:|--:|
| 4 | 50 | 1.5 GB | 9.8 s | 154 | 59%, of very few |
| 12 | 500 | 2.1 GB | 7.5 s | 280 | 31% |

The second run printed 335 MB/s. But balancing had moved two of the twelve loaded shards off the node, which the script now allows for. A run of 5 GB ran out of disk.
Each successor gains one shard on its four, so uneven shards take it past a quarter.

All twelve copies ran at once, but only the five other nodes of the dead one's zone can receive. The busiest took about 100 MB/s, while the p99 rose from 6 to 17 ms. That is near the 64 MiB/s to which copies fall when a sync takes 5 ms, and here all nodes share a disk. So the throttle is the likely limit, but that was not confirmed.

## A lost zone, and two of five replicas

Each was run once. The p99 stayed at 1 or 2 s for five seconds, probably because the generator went on sending to the frozen nodes and resent after a second.

## What went wrong

Nine nodes on twelve cores had less capacity than on three. Linux shares cores among sessions, and all the nodes were in one. The script gives each its own.
