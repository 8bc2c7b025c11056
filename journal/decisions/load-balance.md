# Balancing leaders by load

**Conclusion.** This design has been replaced by [measured room](measured-room.md). The rest of this entry is from before that.

Shards are weighed against the mean at any load. Hot ones are spread first, by copying them if need be, and the rest fill in. In placement's scenarios the busiest node came within 1.4 times its share inside a minute, and nothing moved afterwards. On [nine real nodes](growth-runs.md) it came within 1.5 in 20 seconds.

**The problem.** A weight was a whole multiple of the median, and of at least 1,000 requests a second. A shard at 1.8 times the median counted as ordinary, and a leader could move only among its three replicas.

Here half of all traffic goes to a few shards of one node, with noise of a fifth in every second.

| nodes × workers | hot shards | the busiest node, of the mean | a minute later | at or under 150% after | replicas copied |
|---|--:|--:|--:|--:|--:|
| 3 × 2 | 3 | 166% | 100% | 5 s | 0 |
| 9 × 4 | 6 | 463% | 122% | 10 s | 0 |
| 18 × 2 | 10 | 360% | 133% | 30 s | 15 |
| 18 × 4 | 12 | 600% | 122% | 25 s | 16 |
| 27 × 4 | 16 | 675% | 124% | 30 s | 31 |

Moving a shard only where the total is lower was argued and dropped. A node with two shards of 0.8 shares each can give neither to a node that has 0.9 in cold ones, although that node could pass those on. So hot shards see only each other.

## What went wrong

- **It did not settle.** A weight was compared with the rate after rounding, so a shard near a boundary changed minutes later, and set off other moves. It is compared before rounding, and all shards are weighed together.
- **That left late moves too,** because the weighing happens while the smoothed rates are still on their way. A second weighing, 12 s later, ended them.
- **Noise then moved an even cluster,** as rounding gave weights of 3 and 5. A shard within a quarter of the mean counts as exactly ordinary.
- **A limit on each node's total left idle workers at 1 and 3,** so it applies only while traffic is uneven.
- **Every transfer to a node restarted its wait for relief.** Without that, 27 nodes took 30 s instead of 45.
- **Chains were found before single transfers,** so a node that returned got its four leaders by eight transfers.

## Moves that did not end in an overload

Nine overloaded machines moved leaders 458 times in 200 seconds, among 108 shards, and each move chilled a cache. A shard's rate was then what it could serve, which seems to have swung with each round of moves.
Resting while nodes shed load was rejected, since a crowd on one node makes it shed, and is just when leaders should move. Instead, weighings that follow each other closely double their smoothing and their patience, up to eight times.
With rates that swing by 60% every five seconds, four minutes had 129, 62, 51 and 38 moves before, and 95, 0, 0 and 0 after. The cost is that a real change soon after such swings is noticed in 16 seconds or more, and not in two.

## A saturated node looked light

Weights come from the requests that are served, and coordinators hold back those for a saturated node. So on 60 machines, the planner gave more leaders to the nodes that refused most.
A field for pressure in the reports would say so directly, but needs a new cluster version, and was not built. The planner infers it instead: if a node leads four shards or more, and even its busiest serves less than the median shard, their rates are scaled up until that one does not.
Such a node keeps the leaders that it has, and is not relieved of any. Only a scenario of the planner shows this, and no real cluster.
