# Slow nodes: moving leaders off a machine that is slow but not dead

**Conclusion.** A node's neighbours compare it with each other by pings, and a node that they find slow loses its leaders in about 2 s. Busy nodes were not evicted.
Nodes that were slow in turn were, which made leaders churn in a bulk load. [Measured room](measured-room.md) has the cure.
The figures for overload and for clearing a backlog are from before [admission control](admission-control.md) was rebuilt.

## The problem

On nine four-core machines at 30,000 trades a second, one sick machine raised everyone's p99 from under 62 ms to between 0.25 and 5 s. It kept
its leaders, and `status` said `HEALTHY`. Raft asks only whether a leader answers within 700 ms, and a machine that is stopped for 200 ms of every 250 does.

The design had to move its leaders within 5 s, in a cluster of three too, even when it hosts the planner. It must not flap, must not evict a node that is
merely busy, and must cost an idle node the same in a cluster of any size. [docs/operate/slow-nodes.md](../../docs/operate/slow-nodes.md) describes the result.

## Who judges, and from what

Only the last row of each table was built. The others were turned down on the argument given, and have no numbers.

| evidence | |
|---|---|
| the node's own timings, as in TiKV's slow score | It cannot see its own network. We keep this for pauses and the disk, but neighbours do the comparing. |
| coordinators' request latency | It includes waits for keys, so a hot shard looks like a sick node. It also ends when the leaders leave, and then nothing says when to bring them back. |
| Raft's heartbeats | They have a connection of their own, and so miss the queue that requests meet. |
| **pings on the data connection, between nodes that share shards** | They measure the same thing before and after an eviction, and their number is fixed. |

| judge | |
|---|---|
| the planner, against the fleet's median | It may be on the sick node. Quiescent nodes would have to report again. A median across zones means little. |
| **each neighbour compares its neighbours, and the node counts their opinions** | An observer's own sickness delays all its answers alike, so it mostly accuses nobody, and one accuser is never enough. |

The node's own verdict is what `status` and the planner read, so there is one hold-down and not one for each observer. Since a choked leader may be unable to
hand over, its followers may also depose it. That needs only a vote that ignores the live leader, which is safe because there are no leases.

## Measured

Three one-thread nodes and the generator shared three cores of a machine that had a load average of about 80, so **these are rough, and each is one run**.
`tallyport workload run peak --rate 1000 --async` talked to the two healthy nodes. The third was in a network namespace of its own. The p99 is that of
trades, as the median of each second's, from the sixth second of the sickness on.

| the third node | p99 before this work, healthy → sick | p99 now, healthy → sick | it leads nothing after | it leads again after |
|---|---|---|---|---|
| is stopped for 200 ms of every 250 | 29 → 230 ms | 30 → 39 ms | 1.3 s | 10 s |
| sends everything 100 ms late | 11 → 514 ms | 12 → 34 ms, and 42 once it was well again | 1.7 s | 11 s |
| loses 5% of packets each way (nftables) | 24 → 236 ms | 19 → 21 ms | 2.4 s | 9 s |
| has a link of 4 Mbit/s (`tc tbf`) | 16 → 21 ms | 19 → 25 ms | found slow after 2.2 s | 11 s |
| takes 50 ms over each sync | 23 → 25 ms | 30 → 40 ms | 2.0 s | 11 s |
| stutters, as one of nine, at 400 a second | not run | 18 → 18 ms | 1.7 s | 10 s |

Two rows show no gain. The 4 Mbit/s link was so narrow that the old build lost its leaders to election timeouts. And a slow log does not delay a leader, which
commits through its two followers; moving its leaders only buys a margin.

At 3,000 a second those cores were nearly full, and with the third node stuttering the p99 stayed at 147 ms against 20 after its leaders had gone. The slow log showed
turns of 34 ms on a healthy node, which suggests that two nodes lacked the capacity of three, but that was not established.

Two faults did little harm at these rates and evicted nobody: 5% loss of outgoing packets alone (p99 19 ms), and a 50 Mbit/s link that was not full (32 ms against 15).

The simulator has no noise. With 200 transactions and 200 reads a second, and the planner on the sick node (`cargo test -p tallyport-simulator slow_nodes -- --nocapture`):

| | stutter | delay | loss | choked | very choked | disk | writes' p99, healthy → sick |
|---|---|---|---|---|---|---|---|
| 3 nodes: leads nothing after | 1.5 s | 1.5 s | 2.3 s | 2.3 s | 3.1 s | 1.7 s | 7.1 → 7.1 to 7.5 ms |
| 9 nodes | 1.2 s | 1.4 s | 1.4 s | 2.7 s | 3.9 s | 1.6 s | 2.8 → 3.2 to 3.6 ms |

**Busy is not slow.** Three real nodes were offered `peak` at 20,000 and 50,000 a second, at 30,000 through one node, and `drop --fee --numbered` at 100,000, for 15 s each.
Their median latency was 1.4 to 2 s, and no node suspected another.

**Idle cost,** for each node, among 3, 9 and 60 nodes: 66, 77 and 74 packets a second, and 1.3, 1.4 and 1.1% of a core. Before, it was 51, 56 and 53 packets, and 0.8, 0.7 and 0.6%.
It does not grow with the cluster, but it has risen. The earlier figures are from a release build and the later from the `quick` profile with other changes in it,
so the detector's share is not known.

## On separate machines

Nine virtual machines of two cores, with one worker and two leaders each, took load from a tenth of eight cores. The build was the `quick` profile. Their network
ran through tunnels that used the same cores, and a round trip took 3 ms or more, so even a healthy p99 was over the 25 ms budget. Such machines vary in speed
by up to a factor of two. **Each figure is from one run.**

The load was `peak --rate 4000 --async --resend-after 1000`, through the eight healthy nodes, and each fault lasted 25 s. The p99 is the median of each second's,
before the fault and from its sixth second on. With no fault, a second's p99 ranged from 46 to 140 ms.

| the sick node | it kept the shard map | it leads nothing after | `status` says | trades' p99, healthy → sick | worst second | it leads again after |
|---|---|---|---|---|---|---|
| sends everything 100 ms late | yes | 1.6 s | delayed or congested | 82 → 84 ms | 1,720 ms | 15 s |
| is stopped for 200 ms of every 250 | no | 1.5 s | keeps pausing | 53 → 108 ms | 289 ms | 14 s |
| has a link of 10 Mbit/s, and was sending about 25 | yes | 2.3 s | delayed or congested | 65 → 54 ms | 2,040 ms | 15 s |
| has a disk of 100 operations a second | no | 2.2 s | disk is slow | 61 → 59 ms | 75 ms | 14 s |
| loses 5% of outgoing packets, judged by pings alone | no | **never** | nothing | 64 → 165 ms | 1,040 ms | |
| the same, judged by retransmissions too | yes | 2.0 s | lossy | 55 → 51 ms | 234 ms | 15 s |

Each node that was found slow was found so once, and recovered once. The stuttering node left the p99 at just over twice the healthy figure, for a reason that was not established.

**Loss was missed,** although it hurt. The likely reason is that TCP repairs most losses within a few round trips, so few pings are
late, while a trade needs many packets and waits for the latest. Lower margins for pings were turned down on the argument that they would also catch noise.
Each worker now reads TCP's counts from its links four times a second, and reports the share that was sent again. It leaves out its worst peer, so that one bad link or
one dead neighbour does not count against it. The sick node reported about 4 to 7%, and the others up to 0.7%. The simulator has no TCP, so it does not exercise this rule.

### Overload evicted nobody

A closed loop of 8,192 workers committed 20,800 trades a second. Each surge lasted 30 s, between stretches at 5,000 a second:
`peak --rate 5000 --surge 105000@4s+30s --async --budget 150 --read-budget 100`.

| offered | goodput | in the worst second | `OVERLOADED` p99 | within those budgets after | nodes found slow |
|---|---|---|---|---|---|
| 42,000 | 25,100 | 22,900 | 162 ms | 1 s | 0 |
| 105,000 | 16,600 | 8,100 | 5,177 ms | **not in the 10 s that were left** | 0 |
| 105,000, with retransmissions counted | 19,000 | 15,100 | 166 ms | 1 s | 0 |
| the same, while one node also lost 5% of its packets | 18,500 | 15,300 | 453 ms | 2 s | 0 |

The last row shows the limit that a node which works flat out keeps its leaders. In the second, latency grew steadily until it passed the second after which clients resend,
and there were 2.4 million resends against 0.1 million in the later runs. Why it grew was not established, and nothing was changed to cure it. All four runs came before
"Wait out a stalled queue instead of shedding it".

### A pause or a death at 70% of capacity

Clients used `--async --resend-after 1000`. The time is until a second's p99 was back near its earlier level, counted from the end of the pause or from the kill. The aim is 5 s.

| load | healthy p99 | after a 2 s pause | after a kill |
|---|---|---|---|
| `peak` at 14,500 a second | about 100 ms | **8.4 s** | **9.3 s,** and then 10 s more of overload began 2 s later |
| the same, after "Wait out a stalled queue instead of shedding it" | about 110 ms | **6.7 s** | **11.7 s** |
| `drop --fee --numbered` at 11,000, striking the leader of the fee account | about 70 ms | 1.1 s | 4.2 s |

`drop` committed 22,900 a second in a closed loop, but at 16,000 it was shedding with no fault, so its row is at 70% of that lower rate.

**`peak` misses the aim.** The likely cause is that leaders are shared out coarsely. With two on each node, whoever inherits has three or four, which at 70% is
more than it can carry, and the cluster commits little more than it is offered until they are spread again. Often both went to one node. After a kill, the planner's move then came
9 s after it had chosen leaders for the dead node's shards, and took 4 s more. More shards for each node should help, but that was not run.

The second spell of overload began 0.7 s after the planner chose a new leader for a shard, so the new leader's loading of its cache was suspected. A scratch build that
loaded nothing was no better: it took 8.0 s after the pause, and had not recovered 30 s after the kill.

A node that restarted under this load was called slow for 8 s while it caught up ("keeps pausing"). It led nothing at the time.

### Power loss

A power cut here kills the process and drops the writes that were not synced. Under `peak` at 7,000 a second, one node lost power, then five of the nine within 3 s, and then all
nine together, twice. Each started again with its usual command, and after a cut of all nine every shard had a leader within about 3 s of that. `tallyport workload check`
found all 675,033 acknowledged IDs, every coin and every item. `tallyport-faults record` ran beside it and found every promise kept.

At the end, under 10,000 a second, all nine lost power again, and once more about a second into their restart. All came back under their own IDs, and the checks found all
9,146,711 IDs that `peak` had had acknowledged over these runs, and all 1,041,516 of `drop`.

**The backlog is slow to clear after such an outage.** The generator resends each request for 10 s, and the caches are cold. At 7,000 a second the p99 was back to normal
about 11 s after the restart. At 10,000 it was still 10 s when the run ended, 22 s after the restart, and the cluster was committing only 10,000 to 15,000 a second.
The generator fell behind in both runs, so these times are rough.

## What went wrong on the way

- **A slow leader waited for its successor to warm its cache,** for up to 400 ms as one that shuts down does. But it counts time in ticks, and a stuttering process has few.
  It never began a transfer, and was deposed after 4.1 s. It now hands over at once.
- **Round trips alone lost a stuttering node on a noisy machine.** With every p99 above 100 ms it was called well again while it still stuttered. Its own measure of
  its pauses, which processor time tells apart from work, now counts too.
- **A link could be too choked to answer any ping,** while heartbeats on their own connection kept its leaders in place. A missing answer now counts as late if opinions still pass.
  At first that made a node slow after a one-way cut had healed, so they must pass both ways.
- **A majority of the neighbours was too many.** In the fault harness a link was choked only towards the two busiest of four, and eviction took 5.2 and 8.0 s. Half is now enough.
  About a disk two are, since a simulator seed showed that neighbours which write little can have no opinion of one.
- **The mean of timed syncs hid a disk that hung for 200 ms of every 250.** Each stall was one write among many, the mean was 14 ms, and eviction took 10.7 s.
  Weighing each write by its length gave 248 ms and 2.4 s.
- **A narrow link looks well once its leaders have left.** Without the large ping, the simulator's node got them back and choked again.
- **A node that sent large values was excused any delay,** so that it would not be evicted for filling its own link. Two seeds then showed a node with 100 ms of delay keeping
  its leaders because of a large value now and then. A long delay that does not vary is no longer excused.
- **Pings hid broken links.** They arrive whether or not the other direction works, and the link monitor took them for replies. It now ignores them.

## What else waited for a slow follower

Only the confirmation of reads. A leader asks the follower that answered last, so a stuttering one could win that place, and then cost a round 10 ms or more. A slow
follower is no longer promoted. Commits need only a majority, and the log that is kept in memory for a follower has a bound.

## One prober for links and slow nodes

One prober has since been [built, measured and reverted](one-prober.md), at `baecf79b`. It saved 1 to 2% of a loaded node's packets, for 252 more lines. What follows is the argument from before that.

This detector and the link monitor share only a timestamp that the answer repeats.
The link monitor pings any member, only while it is silent, through relays, on a connection that nothing can delay. This detector pings a few neighbours all the time, behind their requests, so as to measure the queue.
Their tables have no field in common, so one prober would have to keep both sets of rules, or lose one of those properties.

A second reader looked for a smaller merge that would leave less code, and also built none:

- **One table.** The monitor has an entry only for a peer that is silent, which may be any member. The detector has one only for a neighbour, and forgets its history when it falls silent. A merged entry would be an enum of the two.
- **One ping message.** It would save about ten lines, but would need a field to choose the connection, and a relay would have to drop the padding and the metrics.
- **Finding silence from the detector's pings.** They cover at most twelve neighbours, and a coordinator needs a path to every leader, so the workers' own notes of silence would have to stay.
- **One hysteresis.** A direct link returns after an unbroken run of answers, and a slow node after a hold-down that doubles. A relay costs little and a change of leaders costs much, so neither rule suits the other.
