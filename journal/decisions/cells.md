# Cells, successors and quick repair

**Conclusion.** Shards are spread within cells of about nine nodes, and each names a successor. In a new cluster no survivor of a death then gains more than a quarter.
**It is not free:** nine real nodes of one thread used about a tenth more CPU for each trade. Repair is quicker, but has [reached only 280](growth-runs.md) of the 400 MB/s that are wanted.

## The problem

In copysets of three, a dead node's two neighbours each led half as much again. When a node fell silent, random timers could give one of them everything: a frozen node's neighbour went from 2 leaders to 4.

## The two layouts

The simulator ran nine nodes of one worker, with 36 shards and named successors in both layouts. One node fell silent, and the load stayed. Each cell has three seeds, and times are the p99 in ms.

| | copysets of three | spread |
|---|---|---|
| capacity, requests a second | 17,274; 17,100; 17,210 | 17,154; 17,008; 17,094 |
| at 64%, the third second (12 before) | 14; 16; 15 | 14; 13; 13 |
| at 79%, the third second (19 before) | 981; 79; 208 | 27; 28; 29 |
| at 79%, the fifth second | 43; 35; 48 | 27; 26; 27 |

So at 65% either layout recovers in two seconds, and spreading pays only nearer the limit. The simulator prices messages and not packets, so it cannot show the cost.
Real processes can. These are nine nodes of one thread in three zones, on four cores of a very busy machine, under `peak --async --closed-loop` for 6 s, in turn. Figures are CPU µs a commit.

| callers | copysets | spread, 36 shards |
|---|---|---|
| 512, one build, copysets with 18 shards | 1,154; 1,022; 970 | 1,156; 1,065; 1,174 |
| 4,096, the same | 551; 612; 595 | 617; 653; 707 |
| 512, copysets with 36 shards in an earlier build | 914; 641; 1,007 | 1,132; 1,050; 1,059 |

The first two rows also double the shards, and the last has other changes in it. The likely cause is that a turn sends Raft packets to six peers instead of two. On [separate machines](fleet.md#few-replica-sets-or-spread-widely), nine nodes showed no difference in packets. Larger nodes were not measured.
An idle node also sends 41 pings and answers a second, where it sent under 25.

Spreading is kept, because a cluster is sized for its peak with a node down. It is skipped where it can gain nothing, which is when a node leads no more than two shards. So 1,000 one-thread nodes still have copysets.
The other layout is what [`is_worth_spreading`](../../core/placement/src/sharing.rs) gives when it says no.

With those real nodes at 800 trades a second, a frozen node cost one second with a p99 of about 1 s in both builds, and a planned restart gave no error in either. Their usual p99 was 40 to 110 ms, so those runs say nothing about the budget.

## Keeping cells

| option | verdict |
|---|---|
| Let cells emerge from a preference for shared peers | That was the old rule, and outages scattered 6 copysets into 23. No move gathers a replica once the load is even. |
| Compute the ideal layout from the members, and move towards it | Argued only. One new node could move nearly everything. |
| **Store each node's and each shard's cell** | A stray replica is well defined, so gathering ends. |

A dead node keeps its place, so an outage changes no shard's cell. Repair ignores the cell once that has its share, because in three zones it has only two nodes that could take the replicas.

| growth in three zones, 4 workers (placement's scenarios) | replicas moved | the fewest possible | peers of a node | most that a survivor would gain |
|---|--:|--:|--:|--:|
| 12 to 24 | 168 | 144 | 7 to 8 | 50% |
| 17 to 18, which makes a second cell | 129 | 22 | 6 | 28% |
| 18 to 19 | 20 | about 20 | 6 to 10 | 28% |
| 24 to 27, which makes a third | 172 | 64 | 6 | 33% |

A new cell moves much data, and a cluster that has grown misses the quarter. Moves even out the shards that two nodes share, but not those that one leads and the other follows, as the first layout does.

A successor campaigns after 800 ms of silence, and each other follower 150 ms after the last. Choosing successors one at a time left one peer with two of six shards, so the planner also looks for chains.

## Repair

`--copy-rate` was a fixed 64 MiB a second. It is now a ceiling of 1 GiB, and the old rate is what copies fall to while requests suffer.
Among four idle nodes on four cores, 890 MB were rebuilt in 5.4 and 7.0 s, and about as much in 9.1 s by the older, more optimised build. That is at best 165 MB/s, on a disk that writes 1.3 GB/s.
Each survivor used a whole core, mostly for RocksDB's flushes and compactions, so the cores seem to be the limit. Ingesting whole tables would be the next step. The slowing down has a unit test, and was not measured under load.
Up to six copies still run at once on a node, with the shortest shards first.
