# A fleet: packets, replica sets, and a collapse

**Conclusion.** Between machines, packets run out before CPU does. So links are paced, nodes form copysets of three, clients can share a connection with `ASYNC`, and idle nodes stop reporting.
The rate of pacing is [now a setting](messages-and-packets.md). Two parts are superseded: ordinary [pipelines](pipelines.md) now overlap too, and [admission control](admission-control.md) has replaced the throttle.

The plan was 5, 15 and 40 machines. Seventeen were the most that could be had, generators included, so every figure here is from those or from one 32-core machine.
[scaling-runs](scaling-runs.md) describes them and has the results, with later runs on 22 and 40 machines. Trials lasted 4 to 15 s and were single runs unless it says otherwise.
Latencies are median / p99 in ms, and they moved with the network's mood, so counts of packets are the better evidence.

## Packets are the limit

The first run on nine machines, at 3,000 trades a second each, had a p99 of 332 ms with five cores idle on each. Sending fewer packets was what helped.
The first count of packets was wrong, since TCP's counters included the tunnel's own segments, so the first table has none.

| at 6,000 trades a second on each of nine | trades | reads |
|---|---|---|
| four lanes to each peer, written every turn | 156 / 377 | 676 / 1,032 |
| four lanes, turns at least 1 ms apart | 88 / 194 | 276 / 485 |
| one lane, turns at least 1 ms apart | 58 / 487 | 132 / 496 |
| **one lane, written at most every 1 ms** | 51 / 145 | 161 / 375 |
| one lane, every 2 ms, turns 0.5 ms apart | 60 / 203 | 162 / 336 |

So beyond three nodes there are only enough lanes to give each worker a link, and a busy link waits 100 µs for each link that its node has
(`lanes.rs`, which [the grid](grid.md) has since replaced). A node then writes about 10,000 packets a second to its peers, whether they are 4 or 39.
Links that carry Raft wait 1 ms at most, and a quiet link does not wait. At 4,000 trades a second each, five machines used 6.3 packets a trade and nine used 6.1.
The rule for 39 peers has only a unit test behind it.

`ss` showed something else: pairs of nodes had **a connection for each direction**, with a bare acknowledgement for every two packets.
Nodes that had greeted each other by address each replied on the link that the other had dialled. Routes are now kept by lane, and greetings have a lane of their own.

What did not help:

- *Clients that go to leaders.* It saves a hop and a third of the bytes, and reads were quickest that way at 1,500 a second on each machine (3 / 17 against 7 / 25, both with a lease).
  But a generator then talks to every node and batches nothing, and its own network filled first: 24 / 216 against 27 / 133 at 4,000.
- *Long pipelines of reads.* They save packets, but a merged read waits for its slowest shard and nearly always meets an intent. At 3,000 a second each,
  reads took 87 / 161 with up to 64 together, and 23 / 97 with 4. With 32, at saturation, bytes for each trade doubled, presumably from second rounds.
- *Keeping idle cores awake* with spinners, in case waking a virtual core was the delay: 30 / 54 against 23 / 51 without.
- *Not hailing a shard before a write.* Argued and not built. It would save a round trip in a large fleet, but the leader ping is what keeps
  a lost shard's transactions from locking keys on healthy ones, and under load on 40 machines every shard is heard from anyway.
- *Relaying through a grid,* so that a node has 2√N peers and not N. Argued and not built. It adds a hop to every message, and a relay's death to every failure.

Fewer threads than cores did help: 1,423, 1,076 and 771 µs a trade with 8, 4 and 2, at 1,500 a second each and with a lease.

## The packets that were left were the clients'

After all that, no full run on five machines was within budget. Pacing had capped the packets between nodes, but a connection runs one write at a time,
so each transaction still cost a packet each way, and reads that were not to be merged cost nearly as many. Those grow with the rate, and the paced ones do not.

| option | |
|---|---|
| Run a pipeline's writes together | Breaks the order that Redis promises. Not built. |
| The same if the client asks, with replies in order | Stock clients could use it as they are. But each reply waits for the slowest before it, which is what spoiled long pipelines of reads. Not built. |
| A coordinator on each game server, as FoundationDB has | Saves a hop too, but every game server becomes a peer of every node. Not built. |
| **[`ASYNC`](../../docs/reference/commands.md#async-many-commands-at-once-on-one-connection): numbered commands, answered in any order** | Still RESP, and one reply for each command. Nothing is merged and nothing waits for a neighbour. |

| five machines, one cluster | trades | reads | packets that a node sends a second | and a generator | CPU µs a trade |
|---|---|---|---|---|---|
| 20,000 a second, 4,500 connections, reads in pairs | 22 / 170 | 13 / 151 | 27,400 | 42,000 | 514 |
| 20,000, `ASYNC` on 20 connections | 18 / 31 | 9 / 23 | 18,300 | 12,600 | 502 |
| 40,000 | 26 / 49 | 12 / 43 | 16,900 | 12,200 | 315 |
| 60,000 | 34 / 86 | 16 / 76 | 15,300 | 11,500 | 245 |

A node's packets no longer rise with its load. What then made no difference that could be told from the noise, at 40,000:

- *Halving every gap,* between nodes and to clients: a third more packets, and reads 14 / 51 against 14 / 57.
- *CUBIC in place of BBR,* in case BBR's pacing was the tail: 14 / 57, between BBR's 12 / 43 and 17 / 86.
- *Running the node at a lower priority than the tunnel:* 12 / 42 against 12 / 43.
- *Six threads for four:* 13 / 42, for 18% more CPU.

## A read's slow path

One read in twenty met an intent at 40,000 a second, so the p99 is the slowest way through a read, and that was up to nine round trips:
the client's, and in each of two passes the coordinator's, a lookup with its round, and the leader's own round. Four things shorten it.

- The leader's round begins when the read arrives, and not when its reply is ready. That proves what a leader ack proves.
- A second pass needs no round. The first has seen whatever was acknowledged, and the logged ceiling keeps any successor's commits above it.
- Nor does it wait for an intent that was prepared above its timestamp.
- A shard that is read alone makes its own second pass. That halved the coordinators' second passes, from 0.14 a trade to 0.06.

Alternating twice at 25,000 a second, the reads' p99 was 49 and 32 ms before, and 18 and 30 after. The bare network's was 12, 9, 6 and 9, so this shows little.
The ratio to the trades' p99 in the same run is steadier: 0.71 and 0.71 before, 0.64 and 0.64 after, and at 40,000 it fell from 0.81 and 0.80 to 0.63.

### What a lease would give

A build that never asks for a round is the most that a lease could do. On five machines at 35,000 a second, in turn:

| | trades | reads | bare round trip | CPU µs a trade |
|---|---|---|---|---|
| rounds (void) | 57 / 189 | 32 / 144 | 5.1 / 27 | 260 |
| none | 31 / 78 | 11 / 43 | 3.6 / 15 | 261 |
| rounds | 39 / 161 | 18 / 121 | 4.2 / 27 | 268 |
| none | 26 / 56 | 9 / 37 | 3.0 / 10 | 273 |

The network happened to be kinder to both runs without rounds, and the trades, which need none, show it. Against them, the median read fell from about 0.5 of a trade to 0.35,
which is the one round trip in three that it should be, and the p99 from 0.75 to 0.6. It saves no CPU. That is real, and not enough to [trust clocks](fast-reads.md) for.

## Few replica sets, or spread widely

Commit `23c4469` has both layouts, and `TALLYPORT_SPREAD_WIDELY=1` chooses the second. On nine machines they could not be told apart:
12.2 against 12.1 packets a trade at 1,500 a second each, and 6.1 against 6.2 at 4,000. With eight peers every link is busy anyway.

So they were run again with 24 nodes and 192 shards on one machine, at 12,000 trades a second, three times each in turn:

| | packets a trade | median trade, ms | median read, ms | CPU µs a trade |
|---|---|---|---|---|
| **copysets of three** | 31.8, 31.9, 31.9 | 10.9, 8.9, 8.4 | 4.3, 3.7, 3.7 | 1,390, 1,374, 1,336 |
| spread | 39.2, 39.6, 39.9 | 13.4, 10.8, 10.4 | 6.4, 6.3, 6.1 | 1,372, 1,328, 1,287 |

The second and third pairs are void, as the generator fell behind, and are shown only because they agree with the first, whose p99s were 21 and 10 ms for copysets and 28 and 18 ms spread.
Copysets stay: a fifth fewer packets and quicker answers, for 1 to 4% more CPU on loopback, where packets are cheap. Spreading would rebuild a dead node faster, which was not measured.

Moves at first ignored copysets, so a cluster drifted towards the second row. Now, of the places that even out the workers, a move takes the one that already shares most with
the shard's other replicas, and the moves that gain most in that way go first ([`rebalance.rs`](../../core/placement/src/planner/rebalance.rs)).
In placement's scenarios, these are the nodes that a node shares a shard with, on average, and in brackets the moves made:

| | 3 to 9 nodes | 12 to 24 | 24 to 27 | 30 to 60 | 10 of 30 die and are replaced, in turn |
|---|---|---|---|---|---|
| by load alone | 7.8 (52) | 9.2 (153) | 6.5 (64) | 17.4 (385) | 20.1 (688) |
| by kinship next | 6.0 (65) | 8.8 (216) | 9.2 (145) | 10.1 (520) | 8.3 (926) |
| **and first those moves that take nobody past a fair share** | 4.4 (52) | 7.1 (161) | 7.3 (78) | 9.4 (399) | 10.0 (757) |

Without the last rule, a node that was easy to take from was emptied and then refilled. Perfect copysets would be 2, and cannot be had with even load:
one more node must take a replica from each of many. In a fleet of hundreds a round compares only a few dozen shards, so the order will help less there; that was not measured.

## A collapse at 1,008 nodes

With 84 nodes on each of 12 machines, 1,200 trades a second brought the cluster to a standstill within 15 s, and it stayed there for as long as the load lasted.
Each machine was sending 45,000 packets a second and dropping more. A node that first sought a shard hailed all three replicas, opening a connection to each.
Once answers came late, it hailed every silent shard ten times a second, and went on sending them Resolves and Pushes too.

Now the first leader ping goes only where the map points, many silent shards share the leader pings of sixteen (down to one in 2 s each), and nothing else goes to a shard that is being sought.
With the first two, the same rate ran at 27 / 70, though on a cluster with far less data.

Four times that rate still choked it. Nothing saw that as overload, since no core was busy and no queue was long. The sign is that many leaders answer their leader pings, but late;
a dead one never answers, and one with a hot key answers promptly. So a coordinator that sees this twice running lets less in, and sheds the rest from its lobby
(`throttle.rs`, since replaced by [admission control](admission-control.md)). A `Resolve` and its acknowledgement also used to cost a leader ping each, as nothing comes back to the coordinator that routed them. Now only a second copy does.

| 400 nodes on 5 machines | packets a trade at 600 a second | offered 4,000: committed | bare round trip, median | TCP resends a second |
|---|---|---|---|---|
| before | 177 | 879 | over 300 ms | 61,000 |
| no leader pings for routine messages | 160 | 630 | over 300 ms | 59,000 |
| and the throttle | 164 | 1,147 | 3.7 ms | 12,000 |

The throttle's first version, which that table measured, called an answer late if it had long been *owed*. But some messages get no answer, so a coordinator that was going idle saw
nothing but late ones, and throttled itself to nothing. It took over ten seconds to open again, and spoiled a healthy run with a p99 of 1 s.
It now times only leader pings, forgets when idle, and doubles once the network has been well for a second.

A wrong turn: for a while it seemed that the collapse outlived the load. The test's own script had stopped the other machines.

## Pacing copies

A copy moves one chunk for each round trip, which on a quick network is no limit at all. A rate for each copy would not bound a node that returns with 48 replicas to refill,
and a rate for each worker would leave a lone copy a fraction of the node's. So a node's workers share one budget each way, and delay requests and chunks to fit it
([`copy_throttle.rs`](../../shell/server/src/peers/copy_throttle.rs)). Neither alternative was built, and the default of 64 MiB a second is a guess.

## The busiest idle node

The shard map's leader of 1,000 took 14 to 18% of a core. Wake-ups and sockets for 2,000 reports a second were most of that, and planning was about 1%.

| option | |
|---|---|
| Rarer reports | A dead node is noticed that much later. Not built. |
| Naps between turns | They delay the shards on that thread. Not built. |
| A tree of relays | The planner still reads 2,000 reports, and a relay's death silences its branch. Not built. |
| **Rests** ([`quiescence.rs`](../../core/placement/src/planner/quiescence.rs)) | In a calm, a node repeats a report only every 25 to 50 s. Raft's heartbeats already notice a death, and the news ends every rest. |

That brought it to 0.9%, once planning had looked at every shard and slowed down too, which takes a minute; until then it is 2.8%.
Fifty nodes killed in their rest were rebuilt in 14.4 and 14.6 s, of which 10 were `--dead-after`. A node that holds nothing, or dies with all of its mates, is missed only when its rest ends.
A node whose disk is being written has something new to say, so a busy fleet's planner costs what it did.

The nodes named in `--join` were 36 MB above the rest. Every link that had carried the whole map kept a buffer of that size, and quiet links now give theirs back. The largest node is now 5 MB above the median.

An early run of 100 nodes that stayed unhealthy was not seen again in any start of 1,000, and is not explained. Sixteen simulated starts of 100 idle nodes did not reproduce it either.
Those with unequal threads or zones rebalanced for a few seconds, during which `status` sometimes said `DEGRADED`. All were healthy from the fifth check, after about 10 seconds, to the end of a minute.
