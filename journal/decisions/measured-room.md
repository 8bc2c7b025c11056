# Placing leaders by measured room

**Conclusion.** Leaders are balanced by count, and leave a worker only if its work waits far longer than another's would. That replaced [weighing shards by their requests](load-balance.md).
In the simulator, a node with a third of a core loses its two leaders in about 2 s, and from 5 s on the p99 is 1.4 to 1.8 times the calm one.
Leaders churned in a bulk load because machines that are slow in turn were each evicted and refilled. That now happens a sixth to a ninth as often, and far less again [in a bulk load](bounded-lag.md).
A load that has settled moves nothing more, and the shard map names a weak node so that everybody avoids it.

## The problem

On 40 machines, two or three weak ones made the whole cluster's p99 seconds long. In a bulk load, leaders changed about 7,100 times in seven minutes among 480 shards, with no node down. Some logs grew to 11 GB, which filled disks and set off moves.

## Why leaders churned

The first guess was the weights, since they had churned in overloads before. Counting each change by its cause showed that in both reproductions it was the slow-node detector.

| load, at `b6749427` | shards | elections | verdicts of slowness | handed over as slow | handed back for balance |
|---|--:|--:|---|--:|--:|
| Nine simulated nodes for 120 s. Two have 40% of a core, and each disk is slow for 2 to 6 s about a third of the time. | 54 | 469 | 28 for disks, 3 for pauses | 276 | 182 |
| Nine processes for 90 s, taking 16 KB values. Two have 8% of a core, and each of the others has that for 2 to 6 s about a third of the time. | 54 | 352 | 27 for pauses | 218 | 126 |
| Nine processes for 90 s, taking 2 KB values, with only the two steadily weak ones. | 54 | 14 | 2 | 13 | 1 |

A machine that stays weak is evicted once. The churn comes from machines that are slow *in turn*. The detector compared a node with what its neighbours were doing in the same half second, so whoever was compacting stood out.
It lost every leader, was called well 8 s after its spell, and got them all back. Each spell therefore cost twice the node's leaders, and on the fleet 300 spells would explain the whole count.
The fleet's own logs were not kept, so this is a reproduction and not a proof. A leader whose engine stalls for 4 s also hands over and is handed back, which neither reproduction reached.

## The design

Each worker reports four waits: for its own work, for a core, for a sync and in its links. The first two are the length of the turn that a random input meets, divided by the thread's processor time. That needs no file of the kernel's, and also sees a host that takes the core.

One comparison decides: a worker *queues* beside another if it waits twice as long and 4 ms more. The giver is judged by the least of its latest reports, and the taker by the upper quartile of 8 s. The [manual](../../docs/operate/placement.md#how-the-load-is-balanced) has the rules.
A move is a *loan*, which balancing by count leaves alone, so the two never fight.

| option | verdict |
|---|---|
| The share of time that a worker is busy, as its load | Argued. Small turns cost so much that a worker is nearly always busy from a fifth of its capacity on. It is used only as a sign that a taker has room. |
| Waits alone, with no other test | Argued. At saturation a machine that is 10% slower waits six times as long, and the queue would follow each leader that moved. So a crowded worker keeps its busiest shard, and gives only to one that serves less or is often idle. |
| A weight for each node, which the old balancer would even out | Argued. Every change of a weight would move leaders all over its cell. |
| A slow disk as a reason to leave | Built, and removed. With syncs 10 ms slower, the p99 stayed at 18 ms while the leaders stayed, and rose to 25 ms once they had moved. A leader commits through its followers. |
| The wait for a core, compared with the others' whole wait | Built, and replaced by the *share* of time that the core is denied. A weak node with one leader had a p99 of 52 ms against 12, and was not relieved. |

Requests are still counted, to choose which shard moves, to keep a crowd from returning, and for splits. They start no move.

## Measured

Nine simulated nodes, each with two leaders, carry 60% of their capacity. The weak one hosts the planner and has no clients. The calm p99 is 14.7 ms, and the figures are the p99 of each 3 s from the fifth second on, in ms.

| the weak node computes for | at `b6749427` | now | elections now |
|---|---|---|--:|
| 0.3 ms of each 1 | 22, 22, 26, **183, 175** | 23, 21, 25, 26, 24 | 3 |
| 3 ms of each 10 | 23, 22, 23, **196, 134** | 23, 21, 23, 23, 22 | 3 |
| 30 ms of each 100 | 23, 22, 21, **186**, 22 | 22, 22, 21, 22, 22 | 3 |

In the first four seconds the p99 still reaches 1.3 to 1.5 s. With syncs 10 ms slower it stays at 15 ms, and nothing moves. Here the detector acts at about the same time as the planner, so most of the gain is from not handing the leaders back.

| the bulk load above | simulated | processes |
|---|--:|--:|
| at `b6749427` | 469 | 352 |
| with relief, and each neighbour compared with the others' bad spells | 72 | |
| and a hold of 30 s that begins whenever a node is found to pause | 64 | 38 |
| the same rules, after other changes to the core had altered the run | 80 | |

The first simulated row had cores twice as fast as the others. The processes shared three cores of a very busy machine, and each figure is one run. The gains of relief and of remembering spells were not measured apart.
The test allows one and a half changes for each shard. Of the 64, about 36 come from the first three disks that were slow, before any other had been.

In placement's scenarios, where a worker's wait follows a formula, half of all traffic goes to one node's shards at 70% load. The busiest worker that leads several shards ends at 87 to 133% of the mean.
Among 27 nodes that took 21 moves of leaders and 6 copies, where the weights had made 31 copies.

On nine real processes with a quiet core each, at 60% of their capacity, one was given 3 ms of each 10 and had no clients. From 5 s later the p99 was 29 ms against a calm 20, nothing failed, and four leaders moved. That is one run, from before weak nodes were named in the map.

## What went wrong

- **A weak follower looks well.** It never reaches its quota, so no measure shows the weakness until it leads again. With a hold of 10 s its leaders came back, and the p99 was 80 to 400 ms. The hold is 30 s, and triples. A failed trial still costs about 3 s.
- **The hold was lost with the planner,** which ran on the weak node and moved away with its other leaders. A hold now also begins when any planner first sees a node pausing.
- **Both leaders went to one node.** The planner chose one follower, and the node then handed its other shard to the named successor, which was the same. The planner now prefers the successor too.
- **The transfer waited 4 s for a warm cache.** A leader that waits for its core now waits 0.4 s.
- **Nodes that were weak in turn made relief churn too,** with 346 moves in four minutes among 72 shards. More patience once a fifth of the nodes have been relieved gave 116, and longer holds brought it under 72.
- **Loans piled up, looked like a crowd, and were copied.** Only a worker whose shards are themselves hot is relieved by a copy.
- **With cores 24 times slower than real ones, a weak node was called down.** A turn may take 4,096 messages, which then lasted for seconds. That bound should be a time.

## What stricter tests found

Leaders kept moving at 85% of capacity when rates swung by 60% about one mean, and a steady load moved leaders and began copies minutes after it had settled. Both tests are now in the suite, and allow no move at all.
The figures are from placement's scenarios. Each row adds to those above it. The swings ran for four minutes with three seeds, and the steady loads were 12 to 18 cases.

| rule | moves in the swings | steady loads that moved after two minutes | moves among nodes that are weak in turn, of 72 allowed |
|---|--:|--:|--:|
| before | 49 to 80, and 6 to 16 copies | 4 of 12 | passed |
| Once many are relieved, a move must even out the rates of the last 32 s too. The wait counts half for a worker that has led the same shards for 45 s. | 13 to 18 | 2 of 12 | passed |
| Crowding has no patience that depends on how many were relieved. | 13 to 20 | 5 of 18 | passed |
| The lasting rates always count. | 9 to 18 | 4 of 18 | 118 |
| A taker must stay 20% idle *with* the shard, and all margins double after 45 s. | 0 | 3 of 18 | 68 |
| So does the time for which it must queue. A worker's busiest shard, and not its average one, says whether to copy. | | 1 of 12 | |
| A crowded worker is held for only 10 s. No shard returns to a worker that queues beside the median one. | 0 | 0 of 18 | 97 |
| A worker that is denied its core is not crowded. Denial is compared with the median worker's present one, and among many it must have lasted for most of 32 s. | 0 | 0 of 18 | 36 |

Two things made the late moves. Noise takes a nearly full worker over any single threshold in the end, which only a second, higher threshold cures.
And **every rule that depended on how many nodes had been relieved released its moves when that count fell,** three minutes after the load began. Crowding now has no such rule.

The lasting rate at first delayed the relief of a real crowd, which an older test caught. It now starts afresh when the rate has doubled.

Nodes that were weak in turn had been relieved as *crowded*, since the upper quartile of everybody's denial was high, so that nobody's stood out.

From seed 2,000 on, one random seed in 25 weakens a machine until its relief begins, and starts its storm of faults then. Such a seed leaves out the single faults, so the first 2,000 have none of them, and a test of their own runs the first 48.

## Naming weak nodes

The planner's verdict used to move only leaders. Reads still asked the weak node, balancers still sent it clients, and a new planner knew nothing of it.
The shard map now lists the nodes most of whose workers have been emptied for weakness. Each node adds them to its list of slow nodes, so every rule for those applies with no code of its own.

| option | verdict |
|---|---|
| Answer `MOVED` on a weak node | Argued. The interface rules it out, and [it was not safe](closing-when-cut-off.md). Clients that route leave at their next refresh. |
| Have neighbours judge the wait for a core, and take weakness out of the planner | Argued. That would be one detector, but its verdict is all or nothing, and a machine that has lost two cores of eight should lose only some leaders. |

## What is left, in order

1. **Measure a weak node that has clients,** and one with a slow disk, on quiet cores. The real waits of a calm cluster may call for another margin than 4 ms. The verdict of `scripts/growth crowd` holds only at a rate that makes workers queue.
2. **Count refusals as crowding.** At 400,000 trades a second, one slow machine of 40 refused 48,000 requests a second and kept its 12 leaders. The likely reason is that refused work waits in no turn, so the worker's waits stay short.
3. **Bound a turn by time.** With cores ten times slower than real ones and an eighth of one, a simulated relay's turns took 430 ms, and a call went unanswered for 3 s. A turn's work for shards [has since been bounded](weak-fleets.md#on-400-machines), but this case has not been run again.
4. **One detector.** Once links report their own waits, the detector's causes can become one wait that is compared by the same rule, with its handover kept for a node that has all but stopped.
