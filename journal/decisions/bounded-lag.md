# Bounding lag in a bulk load

**Conclusion.** A load of 40 million players onto 40 machines failed four times, for four reasons that fed each other. The first layout was uneven, followers that fell behind all began copies at once, the log was copied while it was kept for them, and each slow spell cost three or four changes of leader.
Each now has a bound, and **the next load succeeded at the first try.** One disk still filled, and eight replicas moved, so the aim of none is missed.
With one starved node of six, the largest log fell from 5.6 times its budget to 2.7 and 3.4 in two runs, and the usual one from 3.5 to 1.5.

## How we knew

The nodes' logs and samples from the last three loads were kept.

| what they showed | cause |
|---|---|
| From 69 to 134 replicas moved "for balance", from 5 s after `init` on. A minute into the load, the nodes' engines held 1.1 to 5.5 GB. | With 14, 13 and 13 nodes in the zones, a cell has four nodes of one zone. The first layout gave each leader the same two followers for all of its shards, so some nodes followed almost nobody. |
| Logs grew steadily to 5.7 and 7.3 GB. The thread that maintains them took three times the usual processor time on some nodes. | A log was kept for a laggard up to 3 GiB, but from about 2 GiB on raft-engine copies what is kept, and purges nothing meanwhile. Each trim that had queued behind that purged again. |
| Of 973 changes of leader in 100 s, 132 were from slow nodes, 77 from stalled disks, and 779 were the map's preference. Nine of twelve verdicts of slowness were on disks. | An eviction was followed by moves that spread its leaders evenly, and then by the return of both. |

The first guess was that the nodes with the smallest engines were the weak ones. They were the ones that had been given too few replicas, and had idle cores.

## What was changed

- **The first layout** moves followers by [the measure that rebalancing uses](../../core/placement/src/place.rs) until none has a better place. No replica of a new cluster then moves, in eleven shapes from 4 to 100 nodes. Forty nodes hold 30 to 40 replicas each.
- **The log** is kept for a follower that is losing ground only up to 1.75 times its budget, which is before raft-engine copies. Queued trims are done as one. A node whose trimming is a whole budget behind takes no entries. [`bound.rs`](../../shell/storage/src/log/bound.rs) has the limits.
- **A copy** [waits](../../core/replication/src/snapshot/pacing.rs) until its worker's other replicas have caught up, and until under 64 MiB of copies are under way there. A node that loses ground so sheds whole replicas until it can follow the rest.
- **In a bulk load** ([most of this was later taken back](weak-fleets.md#the-promise-in-a-bulk-load)) there is no verdict on disks, and a leader's log may lag for 4 s. A leader that leaves for any reason is recorded as a [loan](measured-room.md), and its worker is held back for three minutes.

| option | verdict |
|---|---|
| Slow the leader down to its slowest follower | Argued. It needs no copy, but the whole load would go at the pace of a machine that has lost five of eight cores. |
| Decline entries whenever the log is over its bound | Argued. A leader that keeps the tail for a copy would stop all of its shards for that. Only the node's own backlog stops it, and that ends by itself. |
| One copy at a time | Argued. A node with hundreds of small shards would take minutes over what takes seconds, so the limit is in bytes. |
| No verdict on disks at any load | Argued. At a light load it is right and costs little, and the guarantees promise it. |

## Measured

Six processes shared four cores of a busy machine, with logs of 96 MiB on tmpfs. One had 15% of a core, and a load ran flat out for 70 s. Each row is one run, and the changes were not measured apart.

| | the peers' logs at 50 s, MiB | the largest log | the weak node's largest | healthy after the load, s |
|---|---|--:|--:|--:|
| before | 330 to 457 | 538 | 319 | 26 |
| after | 139 to 145 | 259 | 130 | 16 |
| after, on a later build that finished the load in 47 s | 147 to 186, at 40 s | 326 | 250 | 11 |

In the simulator's bulk load on nine uneven machines, 54 shards changed their leaders 12 times in two minutes, and 80 times without the rules for a bulk load.
With the [later rules of relief](measured-room.md#what-stricter-tests-found) those were 14 and 81. The second fell to 47 once the busy shards of any slow node were loans, so that no move evens out the counts.

On 40 machines, with these changes and those to admission and the links, half of the loaders had finished at 88 s and the last at 161 s. The check was clean, and 195 of 480 leaders changed during the load. That is one run.

## What is left

- **One disk filled on those machines.** Its engine peaked at 15.8 GB against a median of 10.8. The cause was not traced. The suspects are the compaction of level 0, and the old rows of replicas that were wiped for copies.
- About 55 leaders were relieved in the load's first ten seconds, when few reports had shown which machines stay weak.
- The tail for a copy is bounded only by half of the disk's room, since cutting it would begin the copy again.
- A compaction of level 0 takes 3 GB beside 6 GB of rows for a while, which is now more than the log does.
