# Placing leaders by measured room

**Conclusion.** Leaders are balanced by count, and leave a worker only if its work waits far longer than another's would. That replaced [weighing shards by their requests](load-balance.md).
In the simulator, a node with a third of a core loses its two leaders in about 2 s, and from 5 s on the p99 is 1.4 to 1.8 times the calm one.
Leaders churned in a bulk load because machines that are slow in turn were each evicted and refilled. That now happens a sixth to a ninth as often, which **still misses the aim** of fewer changes than shards in the simulator.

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

## What went wrong

- **A weak follower looks well.** It never reaches its quota, so no measure shows the weakness until it leads again. With a hold of 10 s its leaders came back, and the p99 was 80 to 400 ms. The hold is 30 s, and triples. A failed trial still costs about 3 s.
- **The hold was lost with the planner,** which ran on the weak node and moved away with its other leaders. A hold now also begins when any planner first sees a node pausing.
- **Both leaders went to one node.** The planner chose one follower, and the node then handed its other shard to the named successor, which was the same. The planner now prefers the successor too.
- **The transfer waited 4 s for a warm cache.** A leader that waits for its core now waits 0.4 s.
- **Nodes that were weak in turn made relief churn too,** with 346 moves in four minutes among 72 shards. More patience once a fifth of the nodes have been relieved gave 116, and longer holds brought it under 72.
- **Loans piled up, looked like a crowd, and were copied.** Only a worker whose shards are themselves hot is relieved by a copy.
- **With cores 24 times slower than real ones, a weak node was called down.** A turn may take 4,096 messages, which then lasted for seconds. That bound should be a time.

## What stricter tests found

These three tests fail, and so are not in the suite.

- **Swinging rates at 85% of capacity.** The scenario that runs at 50% and 250% moved 12, 14, 14 and 18 leaders in its four minutes, and began six copies in the last. The weights had been held to 20 moves in the last two minutes.
- **No copy once a load has settled.** With seed 5 of `any_uneven_load_settles_and_its_end_restores_the_even_layout`, two copies began after the first minute. The other eleven cases made at most one move of a leader in two minutes, and no copy.
- **Faults that strike relief's moves.** Five simulated nodes had cores ten times slower than real ones, and one had 1.2 ms of each 10. When links were cut, the others chose it as a relay. Its turns took up to 430 ms, a thousand messages queued, and a call went unanswered for 3 s.
  A call also went unanswered with cores 30 times slower and 2 ms of each 20, which was not traced. A turn should be bounded by time, and a weak node should be the last choice for a relay.

## The log

A log could outgrow its budget by the size of the whole engine before it stopped keeping entries for a follower that was losing ground. With 9 GB of rows that allows 10 GB, which matches the fleet. The excess is now at most 2 GiB.
**That this was the cause is not shown.** The fleet's large logs were on the weak nodes, and this rule swells those of their peers. Three processes, of which one had almost no time for compaction or for its maintenance thread, kept their logs under 70 MiB, but took only a few megabytes a second.

## What is left, in order

1. **Measure it.** Run one weak node of nine on quiet cores, and a bulk load on real machines, and keep the nodes' logs. The real waits of a calm cluster may call for another margin than 4 ms. The verdict of `scripts/growth crowd` holds only at a rate that makes workers queue.
2. **Bound a node's own log.** Nothing ties the taking of entries to the log's size. Two suspects are in storage's maintenance thread: its flush waits for as long as it would stall writes, and each trim that queues behind it purges again, ten of which make raft-engine copy the entries.
   Keep only the newest trim, and skip the flush while compaction lags. Then make a replica decline entries while its log is far over its bound, and end trim periods by time too, or it would never trim again.
3. **Hand back through the planner after a stalled engine.** If a busy shard has left a node that is up, record that as a loan, so that one rule governs every return.
4. **Copies for laggards.** A follower that was cut off starts a copy at once, which keeps the log for up to half of the disk's room. Begin it only when its node has room, one at a time.
5. **Moves off full disks** should wait while the log is what fills them, and should count what the target is growing by. Replicas should not move to a worker that is held back.
6. **Steer clients.** Put the weak workers in the shard map, so that holds outlive a planner, `/serving` fails on them, `status` names them, and coordinators there take no hot locks. Clients that route leave only when they next refresh their map.
7. **One detector.** Once links report their own waits, the detector's causes can become one wait that is compared by the same rule, with its handover kept for a node that has all but stopped. Its verdict on disks gains nothing that was measured, and causes over half of the remaining churn, but the guarantees promise it.
