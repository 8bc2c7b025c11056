# A fleet: packets, replica sets, and a collapse

The plan was 5, 15 and 40 machines. Twelve could be had, for 36 minutes, so every figure here is from those or from one 32-core machine.
[docs/scaling.md](../docs/scaling.md) describes them and has the results. Trials lasted 4 to 12 s and were single runs unless it says otherwise.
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
([`lanes.rs`](../shell/server/src/peers/lanes.rs)). A node then writes about 10,000 packets a second to its peers, whether they are 4 or 39.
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
- *Not hailing a shard before a write.* Argued and not built. It would save a round trip in a large fleet, but the hail is what keeps
  a lost shard's transactions from locking keys on healthy ones.

Fewer threads than cores did help: 1,423, 1,076 and 771 µs a trade with 8, 4 and 2, at 1,500 a second each and with a lease.

## Few replica sets, or spread widely

Commit `23c4469` has both layouts, and `TALLYPORT_SPREAD_WIDELY=1` chooses the second. On nine machines they could not be told apart:
12.2 against 12.1 packets a trade at 1,500 a second each, and 6.1 against 6.2 at 4,000. With eight peers every link is busy anyway.

So they were run again with 24 nodes and 192 shards on one machine, at 12,000 trades a second, three times each in turn:

| | packets a trade | median trade, ms | median read, ms | CPU µs a trade |
|---|---|---|---|---|
| **crews of three** | 31.8, 31.9, 31.9 | 10.9, 8.9, 8.4 | 4.3, 3.7, 3.7 | 1,390, 1,374, 1,336 |
| spread | 39.2, 39.6, 39.9 | 13.4, 10.8, 10.4 | 6.4, 6.3, 6.1 | 1,372, 1,328, 1,287 |

The second and third pairs are void, as the generator fell behind, and are shown only because they agree with the first, whose p99s were 21 and 10 ms for crews and 28 and 18 ms spread.
Crews stay: a fifth fewer packets and quicker answers, for 1 to 4% more CPU on loopback, where packets are cheap. Spreading would rebuild a dead node faster, which was not measured.

**Moves still do not keep crews together.** A cluster drifts towards the second row as it grows and heals. That row is the worst that can come of it at this size.

## A collapse at 1,008 nodes

With 84 nodes on each of 12 machines, 1,200 trades a second brought the cluster to a standstill within 15 s, and it stayed there for as long as the load lasted.
Each machine was sending 45,000 packets a second and dropping more. A node that first sought a shard hailed all three replicas, opening a connection to each.
Once answers came late, it hailed every silent shard ten times a second, and went on sending them Resolves and Pushes too.

Now the first hail goes only where the map points, many silent shards share the hails of sixteen (down to one in 2 s each), and nothing else goes to a shard that is being sought.
With the first two, the same rate ran at 27 / 70, though on a cluster with far less data. Four times that rate still chokes the network: 500 trades a second commit,
and the cluster is healthy 6 s after the load stops. Nodes do not yet shed load when it is the network that is full.

A wrong turn: for a while it seemed that the collapse outlived the load. The test's own script had stopped the other machines.

## Pacing copies

A copy moves one chunk for each round trip, which on a quick network is no limit at all. A rate for each copy would not bound a node that returns with 48 replicas to refill,
and a rate for each worker would leave a lone copy a fraction of the node's. So a node's workers share one budget each way, and delay requests and chunks to fit it
([`copies.rs`](../shell/server/src/peers/copies.rs)). Neither alternative was built, and the default of 64 MiB a second is a guess.

## The busiest idle node

The shard map's leader of 1,000 takes 14 to 18% of a core. In its profile, wake-ups and sockets for 2,000 reports a second are most of that, and planning is under a tenth.
Rarer reports would slow the noticing of a dead node, and naps would delay the shards on that thread, so it was left.
An early run of 100 nodes that stayed unhealthy was not seen again in any start of 1,000, and is not explained. Nothing was kept from it. A later search found nothing either:
twelve starts of 100 were healthy within 3 s and in all of 20 looks afterwards, and no [simulated cluster](simulator.md#larger-clusters) of up to 100 nodes got stuck.
