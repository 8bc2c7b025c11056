# Every run on many machines

**Conclusion.** [Later runs](fleet-runs.md) on 60 servers and 1,000 nodes supersede these. With routing and parallel commits, the median trade on 40 machines at 60,000 a second fell from 42-54 ms to 21, and the best rate that was held for half a minute rose from 350,000 a second to 600,000.
The budget is still missed there, first by reads. Five minutes at 600,000 failed, and 1,000 nodes on 40 machines could not be loaded. No answer was found wrong in any run.
The entry on [a fleet](fleet.md) has the designs that were tried.

All runs were made on 2027-01-01, and each row is one run. The newest are first.

## Five, 15 and 40 machines, with routing and parallel commits

The machines were virtual, with 8 cores. Their hosts took 0.3 to 1 core away at the median and over 4 at worst. Sixty were started, and the twelve that lost most in a ten-second test were given back.
That helped little, because the losses moved from machine to machine. Forty were servers and eight were generators. The steps of [`scripts/fleet`](fleet-generator.md) made every run.

Nodes had their default six threads, `--memory 8GiB` and 100,000 players each. The builds were release builds without a profile. Latencies are the median / p99 in ms, merged over the generators.

| build | what it was |
|---|---|
| A | `8705b31`, with a draft of `9ed193d` that behaved badly past capacity |
| B | `28bb69f` |
| A+, B+ | the same, with a delay target of 20 ms and a first window of 64 set by hand; 7 ms and 40 on 15 machines. `1e0e825` then made about those values the defaults. |

### Where the median goes

Each node logged the stages of all its requests for 0.15 s in every 5. These are the means for the middle fifth of them.

| | nine machines, two rounds (`3cc7be9`) | 40 machines, nearly idle | 40 at 60,000, `ASYNC` | 40 at 60,000, stock | 40 at 600,000 |
|---|--:|--:|--:|--:|--:|
| bare round trip | 1.6 | 1.7 | 3.4 | 3.3 | 3.7 |
| **a trade** | **14.7** | **9.7** | **21.4** | **28.7** | **89.6** |
| `prepare`, which is all of a parallel commit | 6.3 | 7.5 | 15.6 | 17.4 | 65.4 |
| `decide` | 3.7 | 0 | 0 | 0 | 10.8 |
| the rest, nearly all outside the node | 4.7 | 2.2 | 5.8 | 11.3 | 13.4 |
| **a read** | **8.9** | **6.0** | **10.9** | **18.6** | **48.4** |
| `read`, which is mostly the ReadIndex round | 3.2 | 3.9 | 5.5 | 6.4 | 34.0 |
| `lock`, which is the wait for an intent | 0 | 0 | 0 | 0 | 4.5 |
| the rest | 5.7 | 2.1 | 5.4 | 12.2 | 9.9 |

The nine machines had 1,500 trades a second each, from stock clients. The stages do not divide any further, so what follows is inferred.

- Outside the node, `ASYNC` pays one bare round trip and up to 2 ms in which the generator gathers requests. A stock connection pays 6 ms more, for replies that wait behind slower ones.
- At 60,000 a second, `prepare` is two bare round trips, which are 7 ms. Pacing adds up to 5.6 ms each way to a participant and 1.4 each way to its follower, and the slowest participant counts.
- At 600,000 a second the bare network is no slower, but a round takes 34 ms. A routed read passes from one worker to another up to nine times, and each pass waits for a turn. Workers were 46 to 60% busy.
  The slowest fiftieth of reads waited 275 ms for intents, since the most popular wallets then always have hundreds.

### What was tried on 40 machines

Each trial lasted 7 to 10 s, and the hosts' load changed between them, so only large differences mean anything.

| at 60,000 a second, at `9562da2` | trades | reads | bare | packets a second from a node |
|---|---|---|---|---|
| parallel commits | 35 / 119 | 20 / 105 | 6.7 / 60 | 18,600 |
| two rounds | 45 / 165 | 19 / 98 | 6.0 / 31 | 18,600 |
| two rounds, with gaps between writes twice as long | 40 / 129 | 17 / 94 | 5.3 / 55 | 11,300 |
| parallel commits, with the longest gap halved and four threads | 43 / 141 | 25 / 119 | 8.4 / 38 | 24,100 |

So parallel commits stayed, and the default gaps grew. The two were not compared cleanly near the top rate.

| build A | offered | committed | trades | failed or over 2 s |
|---|--:|--:|---|--:|
| a delay target of 3 ms | 400,000 | 396,000 | 61 / 3,293 | 1.0% |
| **20 ms, and a first window of 64** | 400,000 | 399,000 | 62 / 189 | 0 |
| 20 ms | 500,000 | 500,000 | 91 / 328 | 0 |
| 3 ms | 600,000 | 524,000 | 88 / 3,441 | 19% |
| 20 ms, with cold caches | 600,000 | 599,000 | 180 / 3,441 | 7%; void |
| 3 ms, with a link for each worker to each Raft peer, and cold caches | 600,000 | 430,000 | 1,434 / 3,752 | 45%; void |

**Admission control was the first limit.** Nodes shed load with half of their cores idle. A queue of 3 ms is nothing to a trade that takes 50, and a host that takes a core away makes one. The target now grows with the cluster.

A link for each worker would save Raft's messages four passes between workers. It sent 60% more packets at 60,000 a second, and the median trade rose from 22 ms to 35. It was not kept.

### 60,000 a second

| build A | seconds | trades | reads | bare | allowed |
|---|--:|---|---|---|---|
| stock, one connection for writes and one for reads | 60 | 29 / 101 | 19 / 103 | 3.3 / 26 | 79 and 53 |
| stock, two of each | 10 | 26 / 75 | 16 / 71 | 3.5 / 19 | 57 and 38 |
| stock, pools with one request on each connection | 10 | 35 / 84 | 20 / 120 | 10 / 39 | 118 and 79 |
| `ASYNC` | 10 | 21 / 61 | 11 / 46 | 3.4 / 19 | 56 and 37 |
| `ASYNC`, at 30,000 | 12 | 16 / 44 | 9 / 32 | 2.5 / 14 | 50 and 29 |
| `ASYNC`, at 10,000: **within budget** | 12 | 10 / 23 | 6 / 18 | 1.7 / 9 | 50 and 25 |
| stock, at 10,000 | 12 | 10 / 44 | 6 / 31 | 1.6 / 13 | 50 and 26 |

Two of the earlier trials at 60,000 were judged within budget, but only because starved generators had raised the bare p99 to 55 and 60 ms. They are not counted.

### 600,000 a second

![The cluster falls behind in its first seconds, and recovers after four and a half minutes](scaling-collapse.svg)

| build B+, 4 million players | seconds | committed/s | trades | reads | failed or over 2 s |
|---|--:|--:|---|---|--:|
| 600,000, with a loss of power and a slow machine; void, as the generators fell behind | 300 | 453,000 | 241 / 11,338 | 254 / 14,811 | 40% |
| 600,000, with no fault, from clients that drop what is refused | 30 | 598,000 | 90 / 303 | 48 / 371 | 0.26% |
| 300,000, with a loss of power and a slow machine | 150 | 300,000 | 40 / 340 | 21 / 281 | 0.069% |

The first run has two stable states. It was in the bad one within five seconds, a minute before its first fault, and in the good one for its last twenty, with a p99 of 256 ms.
In between, the generators resent 1.2 billion requests, which is more than were offered, and nodes sent 746,000 messages a second where the good state needs 428,000.
The generator backs off, but unlike the project's clients it has no retry budget. The second row suggests that one would prevent this. That was not tried, and nor was the second row with faults.

The run at 300,000 also had eight slow seconds before its first fault, with a p99 of up to 2.9 s. One machine was losing 3.3 cores to its host, was found slow, and gave up its twelve leaderships.
Eight of them went to one neighbour, which was itself losing 1.9 cores, and which then refused 460,000 requests. That is a cost of copysets of three: only two machines can take a node's work.
`check` passed after the first run, with 142 million IDs, and again after all of them, with 223 million.

### A hot key's leader dies

![The drop's p99 is about 150 ms, except for four seconds](scaling-drop.svg)

`drop --fee --numbered` ran at 50,000 a second for a minute, beside `peak` at 250,000, and the leader of the fee account was killed halfway.

| build | the drop | failed or over 2 s | `peak`'s trades | time to recover |
|---|---|--:|---|--:|
| A+ | 101 / 10,224 | 11% | 49 / 700 | 24 s |
| B+ | 64 / 885 | 0.051% | 36 / 124 | 4 s |

A minute's p99 can be under 250 ms only if the outage and its backlog last less than 0.85 s. The key was unwritten for 0.6 s, and the backlog took three more to clear. Each of 3.1 million serial numbers was given out once, in both runs.

### Five and fifteen machines

Four clusters ran side by side at build B, for 20 s at each rate. The cells are the p99 of trades and of reads, and those in bold were within budget. All four checked clean.

| for each machine | 5, `ASYNC` | 5, stock | 15, `ASYNC` | 15, stock |
|--:|---|---|---|---|
| 750 | | 50, 47 | | 48, 36 |
| 1,500 | **22, 17** | **26, 25** | 49, 37 | 63, 67 |
| 3,000 | **21, 15** | **23, 24** | 52, 42 | 47, 58 |
| 5,000 | 46, 34 | 78, 104 | 52, 44 | 66, 100 |
| 7,500 | 37, 27 | 53, 77 | 57, 51 | 88, 129 |
| 10,000 | 191, 249 | 57, 116 | 74, 67 | 100, 158 |
| 15,000 | 42% failed | | 159, 138 | |

The bare p99 was 6 to 31 ms. Up to 7,500 a second, the hosts mattered more than the rate did.

### 1,000 nodes, and a network that stays congested

The same 40 machines each ran 25 nodes with one thread. **No attempt got as far as loading the 200 GB,** which `779f5c6` had loaded with `--connections 160`.

| attempt | what happened |
|---|---|
| Start, while eight hosts poll `status` | Links were being relayed within a second of `init`. Nearly four minutes later, with no load at all, one node's `status` showed 975 nodes down. Each machine held 15,000 connections. |
| Start, with no polling | It was healthy within 15 s. |
| `load`, with its default options | Nothing was stored in 21 s. Each machine had 17,000 to 37,000 sockets, and logged 7,000 unreachable peers. |
| The same, with at most eight relay searches on a node at once | Loading stalled, whether it was routed or not. Twenty-five seconds after the first load was stopped, 128 nodes still seemed down. |
| 200 nodes, with that bound and no large filler, at 30,000 trades a second, losing a machine | It loaded in 3 s. It committed 9,500 a second, with 59,000 packets a second from each machine and a bare round trip of 72 / 483 ms. It then checked clean. |

Any node may coordinate for any shard, so 1,000 nodes want half a million connections, and opening them fills this network. The cluster then keeps it full by itself.
A link that is silent for 1.75 s is closed and dialled again. A peer that is silent for 150 ms starts a search for a relay, which opens more connections and makes that peer search too.
That reading comes from the logs and the counts of sockets, and no experiment has separated the two mechanisms.

The bound on searches was not kept. It did not cure the congestion, and it would stop a node with more than eight broken links from reaching every shard.
What is needed is a budget for all of a node's dials and pings together, and timeouts that lengthen when many peers are late at once.
The budget has [since been added](../bugs/cluster/ping-storm.md), and was tried on 48 real nodes. This fleet has not been run again.

An idle cluster of 100 nodes once stayed unhealthy on one machine, in a build that had no relays. Forty more such starts were all healthy within 6 s, so that case is still not explained.

## Nine and 22 machines, at `68ee86e`

The machines were virtual, with 8 cores and `--threads 5`, and a bare round trip of 2 to 7 ms. The generators used `--async --gather 1000`.
Coins and items were exact afterwards on both clusters. Acknowledged IDs were not verified, because that check did not finish on the first cluster and was not run on the second.

| | 9 machines | 22 machines |
|---|---|---|
| `peak` in a closed loop, trades a second for each machine | 13,000 to 15,000 | 9,000 |
| `peak` at 1,500 a second for each machine: the median trade | 16 to 28 ms | 33 to 64 ms |
| `drop --fee --numbered` at 50,000 a second: p99 | 42 to 72 ms | **1.7 to 2.0 s,** in two runs |
| `drop --bundle --numbered` | not run | **2,600** a second, of 12,000 offered |

The nine machines, whose best rate was about 140,000 a second, were then offered 255,000 for 110 s. They committed 142,000 a second after 10 s, 109,000 after 50 s and **44,000** after 110 s.
Each coordinator's estimate of the bare round trip included the queue that the others had made, so a longer queue admitted a longer queue. [Admission control](admission-control.md) has since been rebuilt.

At 90,000 a second, a second's p99 was under 250 ms again 10 s after one node was delayed by 100 ms, 7 s after one was paused for 2 s, and 18 s after one lost power.

## 40 machines, at `779f5c6`

Forty virtual machines of 8 cores ran `peak` with 1,000,000 players, `--threads 5` and 400 shards. Eight generators used `--async --gather 1000`, each with five servers.
Latencies are the median / p99 in ms, as ranges over the generators. *Bare* is a UDP round trip, timed during the run.

| offered trades/s | seconds | trade | read | bare | a node's busy cores | |
|---|---|---|---|---|---|---|
| 2,000 | 12 | 18-21 / 40-50 | 6-8 / 18-23 | 2.4 / 22 | | nearly idle |
| 60,000 | 20 | 42-54 / 109-156 | 21-29 / 77-109 | 3.6 / 23 | 1.4 | |
| 200,000 | 20 | 77-96 / 138-190 | 40-57 / 147-171 | 4.4 / 23 | 1.6 | one generator void |
| 350,000 | 20 | 97-124 / 188-1,044 | 50-75 / 227-930 | 4.9 / 23 | 2.1 | seven generators, one void |
| 400,000 | 60 | 158-276 / 11,700 | 10,000 / 12,000 | 9.6 / 32 | 3.8 | **collapsed** |
| 600,000 | 20 | 189-240 / 4,600 | 2,500-3,000 / 5,000 | 4.5 / 23 | 4.0 | over half of all requests failed or took over 2 s |

At 400,000 a second, resends fed the collapse, and CPU for a commit rose from 240 to about 400 µs. The final state of that cluster was not verified, because `check` had not finished after 200 s.
Cutting the longest gap between writes to a link from 4 ms to 0.5 made latency worse, so that network was limited by packets.

The same machines then ran 1,000 one-thread nodes with 2,000,000 players and 200 GB. Loading failed with the generator's defaults, and took 109 s with `--connections 160`.
At 4,000 trades a second, the p99 was 204 to 477 ms for trades and 84 to 342 for reads. At 30,000 a second the generators' first reads got no final answer for a minute, twice.
`check` then found every coin, all 80 million items, all 96 million filler keys and every acknowledged ID.

Nine nodes behind proxies that added 20 ms to each round trip showed where the time goes. A two-shard trade took 5.3 round trips, or 7.9 after 4 s of silence. A `GET` took 3.1, and a snapshot of four shards 3.5.

## Up to 15 machines, before `779f5c6`

The machines were virtual, with 8 cores, on busy hosts that took 0.1 to 4.5 of those cores away. Their network was a tunnel run by
their own processors. A bare UDP round trip, timed during each run, took 2 to 5 ms at the median and **5 to 37 ms at p99**, changing from minute to minute.
Each row is a single run of [`peak`](../../docs/benchmarking.md), with three replicas, fsync on, 4 threads a node and 20,000 players for each machine.
Two other machines generated the load, with [`ASYNC`](../../docs/reference/commands.md#async-many-commands-at-once-on-one-connection) on 2 to 4 connections to each node.
The budget is a p99 of 50 ms for transactions and 25 ms for reads.

### Five machines, nine and fifteen

| machines | trades/s | for each core | seconds | p99 ms: trade, read | bare p99 ms | CPU µs a trade | packets a trade | |
|---|---|---|---|---|---|---|---|---|
| 5 | 7,500 | 188 | 60 | 108, 76 | 23 | 919 | 13.1 | no `ASYNC`, no pipelining, plain IDs |
| 5 | 20,000 | 500 | 60 | 119, 84 | 31 | 410 | 3.5 | |
| **5** | **25,000** | **625** | **60** | **37, 23** | 7 | 365 | 3.5 | **within budget**, on the quietest five of the 17 |
| 5 | 35,000 | 875 | 60 | 38, 27 | 7 | 282 | 2.5 | the same five |
| 5 | 60,000 | 1,500 | 6 | 86, 76 | 9 | 245 | 1.3 | |
| 5 | 80,000 | 2,000 | 6 | 125, 1,245 | 12 | 242 | 0.7 | |
| 9 | 31,500 | 438 | 60 | 144, 101 | 29 | 452 | 4.2 | |
| 15 | 22,500 | 188 | 8 | 95, 66 | 25 | 856 | 9.8 | |
| 15 | 52,500 | 438 | 60 | 160, 118 | 33 | 438 | 4.0 | void: a generator's host stalled it |
| 15 | 75,000 | 625 | 8 | 111, 85 | 17 | 345 | 3.2 | |
| 15 | 150,000 | 1,250 | 8 | 188, 174 | 23 | 260 | 1.5 | |
| 15 | 209,000 | 1,740 | 8 | 340, 385 | 30 | 208 | 0.9 | |

CPU is the node's own, for a trade and its five reads. The tunnel took half a core more, and no machine had more than 5.4 of its 8 cores busy.
The rows come from several builds of one morning.

![CPU for a trade falls with the rate, and is alike on 5 machines and on 15](scaling-cpu.svg)

**Cost scales.** At 5,000 a second on each machine, a trade takes 365 µs on five and 345 on fifteen. With `ASYNC` a node sends 10,000 to 18,000 packets a second, whatever its load and its peers.

**No run on nine or fifteen was within budget,** at any rate. Among so many there was always a machine that had lost three or four cores to its host,
and then a bare round trip alone took most of a read's 25 ms, or more. The slowest reads take several round trips, and their p99 is about three times the network's on five machines and on fifteen alike.
So the budget needs a network whose own p99 is under about 8 ms.

![The p99 of reads follows that of the bare network](scaling-latency.svg)

### One machine loses power

![Commits dip by a fifth for one second at the power cut](scaling-power.svg)

Fifteen machines took **150,000 trades and 750,000 reads a second** for 64 s, on 300,000 players (1.5 GB). One lost power, and with it its unsynced writes, and was restarted 10 s later.
Of 58 million requests none failed or got a wrong answer, and 0.06% took over 2 s. `check` then found every coin and item, and all 10.2 million acknowledged IDs.
It was far over budget: the p99 was 668 ms for trades and 1,442 ms for reads, and mostly 130 to 400 ms in the seconds when caches were warm and all were up.

An attempt at 195,000 a second, on twice the players with 5 threads a node, was too much from its first second. The trades all committed and it checked clean,
but 5.8 million requests, a twelfth of the reads, were given up. It was also void, since the generators fell behind, so whether they or the slowest server set that limit is not known.

### Growing from 3 nodes to 9 and back

Three machines were within budget at 21,000 trades a second and just outside it at 30,000, in trials of 10 s. So this ran at 15,000, with 1.3 GB.
Six nodes joined at once, and when load was even all six were decommissioned at once. It was run twice, with one build.

| | grown after | shrunk after | p99 ms: trade, read | slowest trade | bare p99 ms |
|---|---|---|---|---|---|
| first | 28 s | 28 s | **108**, 74 | 272 ms | 17 |
| second | 30 s | 24 s | 43, 30 | | 9 |

No request failed or was sent twice, and `check`, which followed the first, found every coin, item and ID. The first missed the aim of 100 ms, through 15 slow seconds while it shrank.
The second was made to find out why, and did not have them. The network was worse in the first, but that is not proof.

### 1,000 processes on one machine

    tallyport dev --nodes 1000 --zones 4 --dead-after 10s

On 14 cores that had other work too, it was ready in 17 to 21 s, and an idle `status` answered in 0.06 to 0.4 s.

| idle | median | 999 of the 1,000 | the shard map's leader |
|---|---|---|---|
| share of a core | 0.36% | at most 0.46% | 0.86% |
| resident, with 18 MB of shared program | 25 MB | at most 29 MB | 30 MB |

That is over 50 s, after the first minute. Until then the map's leader is still looking at every shard, and takes 2.8%.
Fifty nodes of one zone, killed while it was idle, left every shard serving after 2.9 s and were rebuilt after 15 s, of which 10 were `--dead-after`.

Under load it needs more cores than that. With 32 to itself, it ran `peak` at 300 trades a second on 20,000 players while 50 nodes of one zone were killed at once.

| | |
|---|---|
| `status` showed every shard serving | after 2.9 s, and took 1.5 s at most to answer |
| every replica was rebuilt | after 19 s, of which 10 were `--dead-after` |
| requests | none failed; trades took 112 ms at the median and 463 at p99, far over budget. In the last 16 s the p99 was under 18 ms, which is not explained. |
| `check` | found every coin, item and acknowledged ID |

On the 14 shared cores, 200 a second and the same kill were too much: 2,400 threads waited to run, `status` timed out, 206 requests were given up and the repair took 65 s. It too checked clean.

### 1,005 nodes on 15 machines

This stands in for a large fleet, with 67 one-thread nodes of 320 MiB on each machine. It held 420,000 players with 48 filler keys each: **21 million keys and 43 GB**, and 278 GB on disk.
That was all that the disks could take, since each node also keeps 170 MB of log and ballast. A load of 700,000 filled them, and writes were refused.

| | |
|---|---|
| load | 65 s |
| `peak` at 1,200 trades a second, for 100 s | no request failed or took 2 s; p99 342 ms for trades and 249 for reads, with a bare p99 of 38 |
| one node killed during it | every shard served after 2.4 s, and its 130 MB were rebuilt after 15 s, of which 10 were `--dead-after` |
| then all 67 of one machine | every shard served after 4.9 s, and all were rebuilt after 24 s |
| all 1,005 killed and restarted | every shard served after 6.7 s, and it was healthy after 26 s |
| `check`, after that | found every coin, item, filler key and acknowledged ID, in 160 s; a first try found [a bug](../bugs/simulator/first-seeds.md#large-async-reads-got-their-client-closed-again-and-again) |

With 67 nodes behind each network card nothing batches, and a trade costs 200 packets. A cluster of that kind chokes its network long before its cores.
It then [lets less in](fleet.md#a-collapse-at-1008-nodes): 400 nodes on 5 machines, offered 4,000 trades a second, committed 1,150.

## Extrapolated: 2 billion keys on 400 machines

This was written before the runs on 40 machines, and assumes nothing about latency.
Two billion keys are 40 million players, and on each machine 1,500 trades and 7,500 reads a second. Take 8 cores, 6 threads and 4,096 shards.
The rate for each machine has been measured, but with 14 peers. With 399, only Raft's messages and those to clients still share packets.

| for each machine | measured | extrapolated |
|---|---|---|
| CPU | 0.86 ms a trade, so 1.3 cores | About 30 more packets a trade, at an assumed 30 to 70 µs: **3 to 5 cores**. |
| memory | 0.6 GB with 20,000 players | It leads 100,000 players. Give it `--memory 8GiB`, to keep wallets and inventories cached. |
| disk | 103 KB a player on each replica | **31 GB**, and receipts. Allow as much again for compaction and for a neighbour's shards. |
| disk writes | 16 KB and 1.7 syncs a trade, in an earlier build | 24 MB and 2,500 syncs a second, and more once compaction has deeper levels. |
| network | 11 KB and 10 packets a trade | 17 MB/s each way, in **60,000 to 110,000 packets a second**, with TCP's acknowledgements. |
| connections | one for each pair of nodes | 399, and the clients'. |
| receipts | 81 bytes each | 52 billion a day in the fleet, so with replicas **32 GB a day**: set [`RETENTION`](../../docs/operate/backup.md), or the disks will fill. |
| rebuilding it | not measured at this size | 31 GB from its two copyset mates at the default `--copy-rate`: 4 minutes, after `--dead-after`. |

A coordinator would hear from each shard less than once a second, so most writes would spend a round trip making sure that their shards have leaders.

### The same peak on fewer machines

These assume that the cost of a trade stays flat beyond 15 machines, as it did from 5 to 15. Links are paced so that it should, at the price of up to 4 ms a hop among 40.

| machines | trades/s on each | the nearest that was measured |
|---|---|---|
| 40 | 15,000 | 13,900 for 8 s, on 4 cores and 143 MB/s; but 13,000 failed over a minute |
| 60 | 10,000 | a minute with a power loss, and no request lost, far over budget |
| 120 | 5,000 | a minute within budget, on five machines whose bare p99 was 7 ms |
