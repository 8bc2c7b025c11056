# Where the time goes

This entry has one set of tables for each build that was run at full size, beside the least that the same machines could need.

## At `b6749427`

**Tallyport does not carry Brindlewick's peak, either on 400 machines or on 40.** There are four causes.

1. **It computes eight times as much as it needs to,** and twelve times as much at a fleet's load for each machine.
2. **Among 400 nodes, messages share no packets.** The same messages, sent through a grid, carry the peak on the same machines.
3. **The weakest machine sets the tail,** and the remedies for it make more work than they save.
4. **Bulk work is unbounded or passes through one node.** Loading 40 million players failed twice.

### The questions

These were written before any machine was borrowed. One machine of 32 cores commits about 130,000 trades a second, has no network, and cannot hold 40 million players three times.

1. With all 40 million players on 40 machines of 8 cores, taken as they come, what is the highest rate? Do the machines compute, send, use the disk or wait, and who is last?
2. Does the brief's own fleet of 400 machines carry the peak? No such cluster had been run. What sets its limit?
3. What is the least that the same machines could need, as measured by programs that do only the necessary work?

### Method

The runs were on 2027-01-10, with a release build that had no compiler's profile, three zones, and no TLS, history or backup. **Each row is one run of 8 to 20 seconds,** of `peak` with `ASYNC` and clients that resend. Latencies are the median / p99 in ms. *Failed* includes requests that took over 2 s.
The machines were virtual and differed twofold in speed. Their hosts took up to five cores away, and their network was a tunnel on their own cores. The generators lost cores too, so by the generator's own rule most runs are void: 1 to 12% of arrivals were over 5 ms late. At 600,000 on 40 machines a generator's thread was full, so that ceiling may be partly the generators'.
The disks held 24 GB, so 4 TB could not be loaded. Every thread was sampled each second, as `scripts/fleet` now does by itself. Cores are those of the median machine.

Two prototypes, which are not in this repository, measure the limit. `limit` is the same protocol's fault-free path, in 3,500 lines with real syncs, driven and checked by the same generator. On one machine it spends 20 µs, 45,000 instructions and 290 instruction-cache misses on a trade and its five reads, where `b6749427` spends 170, 277,000 and 9,500. `fabric` plays only the messages. [E] marks an estimate.

### Four hundred machines of 4 cores

There were 4 million players and 2,400 shards. Each machine also made its share of the load, and sent it to its own node unless it was routed.

| trades a second | committed | trade | read | failed | cores: Tallyport; tunnel and kernel; idle; stolen | workers waiting for a core | thousands of packets, and MB, out |
|--:|--:|--:|--:|--:|---|--:|--:|
| 60,000 | 60,000 | 23 / 222 | 10 / 113 | 0.1% | 0.9; 1.2; 1.5; 0.2 | 0.8 | 12; 7.8 |
| 200,000 | 195,000 | 102 / 3,375 | 43 / 3,342 | 2.1% | 1.1; 1.5; 1.2; 0.2 | 1.3 | 20; 16 |
| 200,000, routed | 170,000 | 150 / 4,751 | 64 / 4,751 | 12% | 1.0; 1.6; 1.1; 0.2 | 1.3 | 23; 13 |
| **600,000** | **385,000** | 2,425 / 5,014 | 2,474 / 5,014 | **45%** | 1.3; 1.6; 0.7; 0.4 | 1.3 | 25; 20 |

The generators did not all start together. The last row's latencies are of the 195 that did. A routed run at 600,000 gave no result within 50 s. Afterwards a sample of 1.8 million acknowledged IDs was all committed. The count of coins and items did not finish in 70 s.

**The limit, on the same machines, at 600,000.** *Loaded* adds a real log, the clock of synced writes, 0.8 of a core of made-up work and the clients' packets. The clients' own hop is left out, and each row lasted 3.5 s.

| `fabric` | trade | read | lost | bare round trip | thousands of packets out |
|---|--:|--:|--:|--:|--:|
| the present mesh, routed | 53 / 687 | 12 / 365 | 0.15% | 16 / 149 | 24 |
| the present mesh, not routed | 974 / lost | 390 / lost | 16% | 92 / 475 | 35 |
| the present mesh, routed and loaded | 548 / lost | 167 / lost | 4.4% | 76 / 323 | 29 |
| the mesh over UDP, routed | 19 / 366 | 5 / 118 | 0.02% | 5 / 99 | 18 |
| a grid of 20 × 20, with echo, routed | 19 / 79 | 3 / 44 | none | 3 / 25 | 13 |
| **a grid of 10 × 7 × 6, with echo, routed** | **18 / 63** | 3 / 37 | none | 2 / 17 | 10 |
| the same, loaded | 49 / 335 | 6 / 142 | 0.01% | 4 / 84 | 14 |
| **the same, loaded and not routed** | **51 / 193** | 21 / 111 | none | 3 / 37 | 9 |

- **The machines were sending.** The tunnel was full near 25,000 packets a second, and took more processor time than Tallyport. At 200,000 the median trade spent 51 ms preparing and 40 deciding, and the slowest fiftieth also waited 178 ms for a leader.
- **A trade's cost grows with the cluster.** At 150 trades a second, a node sent 52 KB and wrote 130 KB for each, made 1,000 syncs and 9,700 turns a second, and used 0.9 of a core. The clock of synced writes, which has a count for every node, is the likely cause of the bytes. That was not confirmed by switching it off.
- **The last ones were weak machines.** At 60,000, the median read took 9 ms through half of the nodes, 16 through nine in ten, and 153 through the last. The three slowest had lost one or two of their four cores. They led nothing, and still served clients.

### Forty machines of 8 cores

Clients were routed. The first four rows had all 40 million players, no filler, and `--memory 20GiB`. The rest had 2 million players on 40 other machines, where the two programs ran one after the other.

| | trades a second | committed | trade | read | failed | cores: its own; tunnel and kernel; idle; stolen | µs a trade |
|---|--:|--:|--:|--:|--:|---|--:|
| 40 million players | 60,000 | 60,000 | 80 / 696 | 32 / 614 | 0.7% | 3.1; 1.3; 2.1; 1.0 | 2,080 |
| | 200,000 | 200,000 | 149 / 4,014 | 57 / 3,981 | 1.9% | 4.1; 1.3; 1.8; 0.5 | 820 |
| | 400,000 | 386,000 | 365 / 3,605 | 148 / 3,703 | 10% | 5.5; 1.0; 1.0; 0.3 | 570 |
| | **600,000** | **465,000** | 971 / 4,063 | 1,450 / 4,162 | **49%** | 6.2; 0.9; 0.6; 0.2 | 530 |
| 2 million players | 60,000 | 60,000 | 90 / 10,289 | 36 / 10,289 | 6.4% | 2.3; 1.3; 2.6; 1.6 | 1,520 |
| | 200,000 | 200,000 | 139 / 8,716 | 58 / 6,488 | 2.7% | 3.1; 1.2; 1.9; 1.5 | 610 |
| | 400,000 | 393,000 | 293 / 7,995 | 132 / 6,717 | 5.3% | 4.5; 1.1; 1.3; 1.0 | 450 |
| | 600,000 | 470,000 | 709 / 10,355 | 746 / 10,355 | 36% | 5.7; 1.0; 0.7; 0.6 | 490 |
| **`limit`,** with one worker and turns of 6 ms | 60,000 | 60,000 | 72 / 241 | 31 / 173 | none | 0.2; 1.2; 5.3; 1.4 | **130** |
| | 200,000 | 200,000 | 90 / 387 | 42 / 326 | none | 0.4; 1.2; 4.8; 1.7 | **70** |
| | 400,000 | 391,000 | 133 / 3,359 | 73 / 5,210 | 6.6% | 0.6; 1.2; 4.8; 1.6 | **60** |
| | 600,000 | 239,000 | collapses | | 81% | | |

`limit` has no flow control and cannot spare a weak machine. With turns of 2 ms it collapsed at 600,000 too. With no clients, `fabric` carried 600,000 at 35 / 218 ms, and in a repeat at 46 / 1,177 with 0.4% lost. With a real log it took 64 / 527. The bare round trip's p99 was 60 to 220 ms in all of these runs, so no program could meet a p99 of 50 ms there.
A grid gained nothing at this size, though it sent a third of the packets. The run with 2 million players checked clean: every coin, every item and one ID in 20. The checks of 40 million players and of `limit` did not finish in time.

**Where the median machine's time went, with 40 million players:**

| cores running, and waiting for a core | 60,000 | 400,000 |
|---|--:|--:|
| workers | 1.95; 2.2 | 4.0; 1.7 |
| threads that load keys | 0.35; 0.8 | 0.9; 3.4 |
| the engine, its flushes and compaction | 0.6; 0.8 | 0.6; 1.7 |
| the log | 0.2; 0.2 | 0.1; 0.1 |
| the disk was busy for | 44% | 21% |
| turns; syncs; messages, in thousands a second | 12.7; 1.3; 58 | 3.5; 0.6; 227 |
| the median trade's ms: preparing; deciding; the rest | 44; 24; 9 | 186; 101; 18 |
| the slowest fiftieth: preparing; deciding; admission; finding a leader | 176; 30; 0; 6 | 440; 137; 137; 57 |
| the median read through half of the nodes; nine in ten; the last | 17; 36; 268 | 106; 200; 275 |

- **At a tenth of the peak, the machines were computing and waking up.** Six workers took 12,700 turns a second for 1,500 trades, and waited for a core longer than they ran, though two cores were idle. One worker with long turns did the same job on a twelfth of the time, and sooner.
- **The cache was cold though the data fitted.** A trade took about one slow load, at 100 µs, and almost none of those reached the disk. A node used 7 of its 20 GiB. The likely cause is that leaders kept changing. A new one warms its cache only briefly.
- **The last machines were those whose hosts took most cores,** up to five. At a third of the peak, two or three of them each refused 8,000 to 42,000 requests a second, one of them while it led no shard. The p99 was then seconds long. `limit` did not notice such machines up to that rate, since it needs so little.

### Loading 40 million players on 40 machines

| try | the 20 loaders | what happened |
|---|---|---|
| 13 GB for each disk of 24 | Two finished, at 216 and 229 s. | The logs of weak nodes grew to 6 to 12 GB, where the others kept 1.5. Their disks filled, their replicas were moved, and that filled more. Fifteen shards took no writes, and 168 lacked a replica. |
| about 9 GB for each disk | Half had finished at 165 s, 14 at 173 s, and the fifteenth at 257 s. | Five stopped because one request had been refused for a minute, and took 82 to 166 s more when run again. Two disks filled again, and nodes ended with 18 to 44 replicas. Ten minutes later replicas were still moving. |

The network could have carried the second load in about 75 s [E]. In its 435 s, **leaders changed about 7,100 times among 480 shards, with no node down.** The median machine wrote 78 GB to keep 11, and compaction took as much processor time as the workers.

## With flat steps, frames and the shard's short path

### The questions

These were written before any machine was borrowed. One machine cannot hold 40 million players three times, and has no network and no weak hosts.

1. Do 40 million players now load onto 40 machines at the first try, and does a shared check count every coin and item within two minutes?
2. A trade takes about 40% fewer instructions. How much of that shows on 40 machines, and where does the time go now?

### The answers

**One machine gained 1.6 to 1.8 times, and 40 machines gained almost nothing.** They still carry 200,000 a second, and fail at 400,000. The load of 40 million players failed again. A check of 20 million took 53 seconds.

### On one machine

Each build ran three times in turn on a quiet 32-core AMD EPYC, with thin link-time optimisation. The counts are those of `scripts/trade-cost`. The prototype's figures are from another machine.

| | `b6749427` | now | the prototype |
|---|--:|--:|--:|
| instructions for a trade | 289,800 | 169,700 | 45,000 |
| instruction-cache misses | 9,620 | 3,770 | 290 |
| the ceiling on 3 × 4 cores, thousands a second, run by run | 59, 61, 72 | 93, 109, 114 | 268 to 297 |
| µs a trade at the ceiling | 192, 190, 157 | 126, 106, 102 | 20 |
| the same with shared connections | 216, 179, 181 | 154, 133, 130 | |
| the same with plain connections | 443, 375, 410 | 350, 303, 311 | 47 to 54 |
| 12 nodes at 500 a second each | 1,677, 1,737, 1,716 | 1,287, 1,122, 1,072 | |

The same three nodes with 480 shards took 211 to 266 µs a trade (278 to 384 at `b6749427`), against 114 to 123 with the default number (153 to 212). Twelve nodes of one core took 164 to 194 (220 to 256). So the cost follows the number of shards and peers.

What each part gained by itself is in the entries on [steps](flat-steps.md), [frames](frames.md), the [shard](shard-data-path.md), the [coordinator](coordinator-data-path.md), [storage](sealed-chunks.md) and [light loads](light-load.md).

### Forty machines of 8 cores, with 20 million players

The build had thin link-time optimisation, and lacked the last few fixes. There were 20 generators, routed clients with `ASYNC` that resend, three zones, no filler and `--memory 20GiB`. **Each column is one run of 12 seconds,** and each is void by the generator's rule, since 1.6 to 15% of arrivals were late.
These were other machines than in the first tables, with half the players, and the prototypes were not run on them. So the limit is that of the first tables, and small differences mean nothing. Cores are those of the median machine.

| trades offered a second | 60,000 | 200,000 | 400,000 | 600,000 |
|---|--:|--:|--:|--:|
| committed | 59,900 | 200,000 | 384,000 | 434,000 |
| trade, median / p99 ms | 77 / 328 | 125 / 897 | 295 / 4,522 | 1,548 / 4,948 |
| read | 29 / 251 | 47 / 840 | 111 / 4,588 | 1,360 / 4,948 |
| bare round trip | 7 / 101 | 10 / 115 | 10 / 111 | 16 / 174 |
| failed | 0.08% | 0.16% | 9.6% | 48% |
| **µs a trade** | **1,422** | **600** | **444** | **476** |
| the same at `b6749427`, with 2 and 40 million players | 1,520; 2,080 | 610; 820 | 450; 570 | 490; 530 |
| the same for `limit` | 130 | 70 | 60 | |
| cores: the node; everything else; idle; stolen | 2.2; 1.4; 2.9; 1.0 | 3.0; 1.2; 2.0; 1.1 | 4.3; 1.2; 1.4; 0.8 | 5.4; 1.1; 0.7; 0.7 |
| workers: running; waiting for a core | 1.3; 0.5 | 2.2; 1.0 | 3.5; 1.2 | 4.7; 0.9 |
| threads that load keys | 0.2; 0.2 | 0.4; 1.2 | 0.3; 1.1 | 0.2; 0.5 |
| the disk was busy for | 19% | 20% | 19% | 18% |
| MB, and thousands of packets, sent | 15; 16 | 39; 16 | 75; 11 | 108; 6 |
| thousands of turns; syncs; messages; refusals | 3.7; 0.2; 57; 0 | 3.6; 0.2; 132; 0 | 2.3; 0.2; 239; 12 | 0.9; 0.2; 323; 258 |
| the median trade's ms: preparing; deciding; admission | 42; 24; 0 | 73; 44; 0 | 138; 79; 40 | 160; 99; 79 |
| the slowest fiftieth: the same | 116; 30; 0 | 228; 48; 2 | 722; 82; 135 | 875; 102; 120 |
| the median read through half of the nodes; nine in ten; the last | 16; 30; 52 | 30; 72; 205 | 70; 197; 917 | 130; 207; 575 |

- **The workers still take 365 µs a trade at 400,000,** which is over four times what they take on one machine. A node sends 25 messages for each trade, since few requests of a turn share one of 480 shards. `trades` has 18 shards and three nodes, so it does not show that cost. No profile was taken, and that is the next thing to do.
- **The last machines were again those whose hosts took most cores,** from 2.4 to 4.9. They still led 4 to 13 shards each, and still served clients.
- **Refusals feed themselves.** At 600,000 the median node refused 258,000 requests a second, and the generators were 95% busy.
- At a tenth of the peak a node takes 3,700 turns a second, where it took 12,700, and its workers wait a quarter as long for a core.

| phase | half of the generators | 90% | the last | what happened |
|---|--:|--:|--:|---|
| loading 40 million | 181 s | 203 s | 203 s | **It failed.** Four of 20 loaders finished, and the others stopped at a minute of `disk full`. Ten disks were full, with logs of up to 7.3 GB and engines of up to 15.8. Then 244 shards lacked a replica, and 76 were moving. There were 3,121 elections, the first 480 included. |
| loading 20 million | 82 s | 88 s | 145 s | Two loaders had a request refused for a minute, and were run again. The median machine ran 3.4 cores, of which 1.2 flushed and compacted, and wrote 233 MB a second. The load and the runs had 1,353 elections. |
| checking 20 million | 53 s | 53 s | 53 s | Every coin and item was right, with `--recorded-listings` and one ID in 20. The servers used 1.8 cores each, so they were not the limit. At that rate 40 million would take 106 s [E]. |

So a limit of 2 GiB on the log that is kept for a slow follower did not stop the disks from filling. A node's own log has no bound yet, and a full disk still starts moves that fill others.

## Why forty machines gained nothing

### The questions

These were written before any machine was borrowed. One machine shows neither the cost of these machines' kernel and tunnel, nor disks that fill on weak hosts.

1. What do the workers do for 365 µs a trade on 40 machines, by a profile? How much is the kernel's, and how much goes with the number of workers?
2. What do the prototypes need on the same machines?
3. What makes a node's log grow to 7 GB while 40 million players are loaded?

### The answers

**Seven tenths of a node's time is its own code, which runs no more instructions than on one machine.** A gauge in the fleet's shape counts 155,000 for a trade, against 169,000 on three nodes. The profile is flat, and its heads are copies and the first touches of tables.
So the likely cause is memory that has gone cold between turns, on processors that are about half as fast. These machines count no cache misses, so that is an inference.

The build was `e7840dc0`, with 2 million players. Each row is one run of 12 seconds, and is void by the generator's rule.

| workers on each node | trades a second | µs a trade | trade, median / p99 ms | read | failed | turns a second |
|--:|--:|--:|--:|--:|--:|--:|
| 6 | 60,000 | 862 | 64 / 268 | 24 / 207 | 0.04% | 3,600 |
| 2 | 60,000 | 542 | 57 / 221 | 22 / 152 | none | 1,100 |
| 6 | 300,000 | 288 | 82 / 336 | 30 / 287 | 0.005% | 4,500 |
| 2 | 300,000 | 232 | 117 / 2,966 | 47 / 3,703 | 2.2% | 950 |
| `fabric`, with a log | 600,000 | 44 | 38 / 274 | 7 / 139 | 0.01% | |

- At 300,000 the workers' own code took 63% of the samples on one node, the kernel 17% for them, and the log's thread about 6%. No function of ours took over 1.4%. `memmove` took 6.5%.
- A third of the workers saved only a fifth of the time at that load, and left the weak machines no room.
- A trade sent 25 messages and 7.3 KB, where `fabric` sends 20 and 4.5.
- These machines were quicker than those of the last table, with the same code. So compare only rows that were run on the same machines.

**The load of 40 million players failed again, in another way.** No disk filled, though two logs reached 4.7 and 5.7 GB. Eight loaders finished in 76 to 98 s, and twelve had one request refused from their first seconds until they gave up, a minute later.

- One node, whose disk had stalled, refused requests for that whole minute. The loader shrank its window only on final answers, so the prompt nodes kept it open and its work piled up at the slow one. It now shrinks at each refusal.
- All 69 moves of replicas were for balance, in the first 12 seconds and before any load. So the layout that `init` made was not the one that the planner wanted.
- Leaders were moved 442 times for balance, 128 times off nodes that seemed slow, 77 times off stalled disks and 65 times off workers that queued.

## With our own Raft, the grid, one queue and packed hashes

### The questions

The first run below asked again what the last two sections asked. These were written before the second.

1. Do 40 machines hold 400,000 trades a second for two minutes, with all 40 million players and default settings?
2. What do `fabric` and `limit` need on those same machines?
3. Does the load succeed a second time?

### The answers

**One machine is now 2.2 times as fast as `b6749427`. Forty machines load 40 million players, but do not yet hold 400,000 trades a second.** One set of machines nearly held it for 20 seconds, and committed 591,000 of 600,000. On a weaker set, 19% failed over two minutes.

### On one machine

`b6749427` and `7a3177ba` ran three times in turn on a quiet 32-core AMD EPYC, with thin link-time optimisation. The counts are those of `scripts/trade-cost`.

| | `b6749427` | now | ratio of medians | required; aim |
|---|--:|--:|--:|--:|
| instructions for a trade | 289,800 | 120,200 | | 130,000; 80,000 |
| instruction-cache misses | 9,620 | 2,290 | | 3,500; 1,000 |
| the ceiling on 3 × 4 cores, thousands a second | 61, 62, 71 | 139, 139, 144 | 2.2 | 2; 4 |
| µs a trade there | 185, 185, 159 | 83, 82, 79 | 0.44 | 0.5; 0.25 |
| of that, the workers | 145, 146, 127 | 65, 65, 62 | 0.45 | |
| of that, the log and the engine | 41, 39, 32 | 19, 18, 17 | 0.45 | 0.55; 0.3 |
| µs with 480 shards | 352, 324, 308 | 151, 134, 147 | 0.45 | |
| µs with shared connections | 176, 186, 172 | 122, 110, 110 | 0.63 | 0.6; 0.35 |
| µs with plain connections | 304, 302, 282 | 200, 195, 200 | 0.66 | 0.6; 0.35 |
| µs on 12 nodes at 500 a second each | 1,746, 1,691, 1,686 | 623, 561, 606 | 0.36 | 0.4; 0.15 |

The last row's p99 was 22 ms for trades and 8 ms for reads, so the reads are over their budget of 5 ms. The prototype needs 20 µs at the ceiling, so a trade still costs four times its limit.

An earlier build of the same day was measured once more in two ways. When one node of nine was cut to a third of a core, the p99 went from 20 to 29 ms, nothing failed, and four leaders moved. When wallets did not fit in memory, it committed 16,000 a second against 11,400.

### Forty machines of 8 cores, with 40 million players

There were 20 generators, routed clients with `ASYNC` that resend, three zones, no filler and default settings. **Each column is one run.** The first set ran `29046a01`, with thin link-time optimisation, for 12 or 20 seconds. The second ran the release build of `7a3177ba`, for 120 seconds and then 20, and both of those runs are void by the generator's rule.

| machines, and trades offered a second | first: 60,000 | 200,000 | 400,000 | 600,000 | second: 400,000 | 600,000 |
|---|--:|--:|--:|--:|--:|--:|
| committed | 60,100 | 200,700 | 401,100 | 591,200 | 332,600 | 413,200 |
| trade, median / p99 ms | 44 / 143 | 61 / 266 | 79 / 399 | 116 / 4,014 | 367 / 4,915 | 1,270 / 4,981 |
| read | 16 / 80 | 23 / 128 | 29 / 416 | 40 / 4,014 | 137 / 4,850 | 537 / 4,948 |
| bare round trip | 3 / 34 | 5 / 29 | 5 / 54 | 5 / 56 | 12 / 159 | 14 / 144 |
| failed | none | none | 0.46% | 2.0% | 19% | 37% |
| **µs a trade** | **688** | **391** | **280** | **253** | **583** | **499** |
| the median read through half of the nodes; nine in ten; the last | 10; 15; 31 | 13; 29; 56 | 19; 43; 95 | 34; 211; 1,458 | 90; 393; 899 | 158; 728; 1,166 |

**The limit.** On the second set, `fabric` with a real log carried 600,000 at 42 / 393, 47 / 444 and 49 / 606 ms, and lost 0.04 to 0.17%. It was not run on the first set. `limit` did not start, since a port was still in use, so its figures are still those of the first tables: 130, 70 and 60 µs at the three lower rates.

| the median machine of the first set | 60,000 | 200,000 | 400,000 | 600,000 |
|---|--:|--:|--:|--:|
| cores: the node; everything else; idle; stolen | 0.9; 1.6; 4.6; 0.4 | 1.7; 1.6; 3.5; 0.8 | 2.6; 1.7; 2.8; 0.5 | 3.7; 1.6; 2.0; 0.4 |
| workers: running; waiting for a core | 0.7; 0.1 | 1.4; 0.5 | 2.0; 0.8 | 2.9; 1.2 |
| the disk was busy for | 13% | 16% | 20% | 20% |
| MB, and thousands of packets, sent | 14; 17 | 39; 20 | 72; 19 | 104; 17 |
| thousands of turns; syncs; messages; refusals | 6.1; 0.4; 59; 0 | 5.7; 0.4; 134; 0 | 5.6; 0.4; 229; 0 | 4.9; 0.4; 325; 0.8 |
| the median trade's ms: preparing; deciding; admission | 25; 12; 0 | 35; 20; 0 | 44; 27; 1 | 90; 40; 14 |
| the slowest fiftieth: the same | 85; 14; 0 | 121; 22; 1 | 146; 35; 10 | 559; 65; 156 |

- **The median machine has room, and the last ones fail the run.** On the first set at 400,000, nine machines in ten refused almost nothing, and the worst refused 60,000 requests a second. One that refused 48,000 kept its 12 leaders.
- **Refusals still feed themselves.** On the second set, hosts took up to 4.7 cores. From the first seconds the median node refused 17,000 to 34,000 requests a second, and the worst over 200,000. Its workers then ran 4 cores, which is twice what the same rate took on the first set. The figures were level for 100 seconds, so this is not a decay. No profile of that state was taken, and that is the next thing to do.
- Cold keys no longer matter at this size. A node made 10 to 40 slow loads a second, where it had made one for each trade.
- The profile at 600,000 is still flat. The workers' own code takes 64%, and `memmove` is its largest part, with 6%.

| phase | half of the generators | 90% | the last | what happened |
|---|--:|--:|--:|---|
| loading, first set | 88 s | 97 s | 161 s | It succeeded. One engine reached 15.8 GB and filled its disk for a while, so eight replicas moved. Leaders changed about 200 times. The median machine ran 3.5 cores, of which 1.3 flushed and compacted, and wrote 457 MB a second. |
| loading, second set | 148 s | 166 s | 208 s | It succeeded, with no full disk and no move. Leaders changed between 225 and 434 times, by the logs' minutes. |
| checking, first set | 55 s | 55 s | 56 s | Every coin and all 1.6 billion items were right, with `--recorded-listings` and one ID in 20. |
| checking, second set | | | | It was stopped unfinished after 150 s, so **that set's answers are unchecked.** The nodes' counters suggest that it spent its first minute on the IDs that the failed runs had left in doubt. |

The network could carry a load in about 75 s [E].

## Four hundred machines, on the grid

### The questions

These were written before any machine was borrowed. The grid has carried only a mesh on real machines, and one machine cannot show 400 nodes on a real network.

1. Do 400 machines of 4 cores carry 600,000 trades a second with all 40 million players? If not, do they compute, send or wait, and who is last?
2. Should a client route, or keep to one node?
3. Are the pauses of turns, links and syncs right at that size? They were chosen on one machine.
4. What does the clock of synced writes cost there?
5. Does the fleet come back by itself from a restart of every machine?

### The answers

**The grid carries the peak, and a few weak machines spoil it.** The build was `4281329f`, with switches for the pauses. Each client kept to the node on its own machine. Each column is one run, and is void by the generator's rule.

| 600,000 offered | as built, 12 s | turns of 4 ms and syncs of 8, 8 s | `fabric`, not routed | `fabric`, routed |
|---|--:|--:|--:|--:|
| committed | 593,200 | 596,900 | 600,000 | 587,000 |
| trade, median / p99 ms | 128 / 4,129 | 163 / 3,064 | 112 / 475 | 121 / lost |
| read | 47 / 4,031 | 60 / 2,261 | 45 / 281 | 12 / 1,063 |
| failed | 1.6% | 1.3% | none | 1.1% |
| µs a trade | 652 | 536 | | |
| cores: the node; everything else; idle; stolen | 0.9; 0.8; 1.5; 0.6 | 0.8; 0.7; 1.9; 0.5 | | |
| the disk was busy for | 15% | 9% | | |
| MB, and thousands of packets, sent | 38; 4.8 | 36; 3.5 | ; 6.4 | ; 12.8 |
| the median trade's ms: preparing; deciding | 65; 55 | 83; 73 | | |
| the median read through half of the nodes; nine in ten; the last | 40; 58; 1,754 | 53; 71; 1,060 | | |

Loading 40 million players took 47 s for half of the generators, 52 s for nine in ten, and 66 s for the last. All 400 generators started together.

- **The median machine waits for the network, and is within 1.15 of the limit.** At `b6749427` it sent 25,000 packets a second and committed 385,000.
- **One machine made 0.55% of everybody's requests fail.** It had about the slowest processor, and lost 1.7 cores. For 13 seconds it took 20 to 60 turns a second, which went on stale resends and on pushes, and it kept its leaders. [Weak fleets](weak-fleets.md) has the remedies.
- **The other failures were the clients of a few machines** that had lost up to three cores of four. Those led nothing, but their clients knew no other node.
- The clock of synced writes took 3.4% of a node's time, so it stays. Relaying took about 6%, and the kernel's work for the workers 26%.
- Longer pauses saved 18% and cost 35 ms, so they were not kept.

**Six further minutes of runs were lost,** because the machines were returned before it was seen that their results were too large to fetch. Those were other pauses, routed clients, a kill, a surge, a restart and the check. So the 400 machines' answers are unchecked, and questions 2 and 5 went to a smaller cluster.

### The questions for 135 machines

That is the smallest grid of three dimensions, at a third of the price. Each machine has the same load as one of the 400.

1. Do the new rules for weak machines end the collapse?
2. Questions 2 and 5 again, and what do a surge, the drop, and the loss of a machine or a zone cost?
3. After the first run: does the bound on a worker's requests in flight end the collapse after a surge, and after the loss of a zone?

### The answers on 135 machines

Clients kept to the leaders of six slots, unless a row says otherwise. Each row is one run. The first set ran `6b93b6cf`, and its runs are void by the generator's rule. The second ran `0f90d05a`, on much stronger machines: there `fabric` took 47 / 186 ms, against 73 / 303 on the first.

| set | at 202,500 trades a second | trade | failed | µs a trade |
|---|---|--:|--:|--:|
| first | steady, 30 s | 115 / 428 | 0.058% | 524 |
| first | routed to leaders | 219 / 4,325 | 3.3% | 507 |
| first | on their own node | 69 / 179 | none | 454 |
| first | with next to no gathering | 104 / 219 | none | 483 |
| first | a node is killed, beside a drop | 114 / 373 | 0.027% | |
| first | **three times the load for 10 s** | 4,129 / 5,014 | **75%** | |
| first | the same with a retry budget, and a minute to recover | 4,047 / 4,981 | **73%** | 4,813 |
| first | **a zone is killed** | 4,014 / 4,981 | **54%** | |
| first | after a restart of all, which took up to 17 s | 118 / 406 | 0.005% | |
| second | 70 s, with three times the load for 10 s | 84 / 326 | under 0.001% | 395 |
| second | a zone is killed | 86 / 422 | 0.001% | 409 |
| second | eight times the load for 10 s | 2,130 / 5,046 | 59%, and none from 7 s after it | |

Both sets checked clean, in 33 and 12 s, with `--recorded-listings` and one ID in 20.

- **On the first set, an overload never ended.** A node held 45,000 requests where it had held 500, and whatever it began died of old age. The coordinator's sweeps visit every waiting call, and took three fifths of the workers' time. Nodes called themselves slow all over the fleet, which made 3,900 elections in a minute.
- Three changes followed: a bound on a worker's requests in flight, no verdicts while all are late, and a rest after a long sweep. The generator also now resends to its next home, and not to any node. **Their gains were not measured apart, nor on the same machines.** The second set simply carried the threefold surge, at 608,000 a second, so only the eightfold one shows a recovery.
- **Routing to leaders loses,** since it doubles the packets. So the packages keep to the leaders of four random slots among more than 48 nodes. That needs no new message, and leaves a weak node when its leaders do. The generator spaces its slots evenly, which stands for thousands of clients. A few hundred would be less even. The threshold is the mesh's, and was not measured.

### On one machine

`trades` now takes 103,800 instructions and 2,180 instruction-cache misses on three nodes, 95,200 and 1,800 in a busy fleet, and 141,700 and 6,450 in a lightly loaded one.
These are single pairs of `b6749427` and `d13f0206`, on a quiet 32-core AMD EPYC.

| | `b6749427` | now | ratio | required |
|---|--:|--:|--:|--:|
| the ceiling on 3 × 4 cores | 57,300 | 151,800 | 2.65 | 2 |
| µs on 12 nodes at 500 a second each | 1,712 | 565 | 0.33 | 0.4 |
| trades a second when wallets do not fit | 8,400 | 18,900 | 2.26 | 2.5 |
| trades restored a second in 64 MiB, by `8a7b0eec` | 58,600 | 1,573,000 | 27 | 10 |
| a payment with two sorted sets, and with a list too, over one with two hashes | | 15,200 and 11,900 over 15,200 | 1.0; 0.78 | 0.5 |
| one consumer's lines a second on 768 shards, over 12 | | 190,000 over 215,000 | 0.88 | 0.7 |
| six parts over one, on 12 shards and on 768 | | 649,000; 292,000 | 3.0; 1.5 | 4 |

**Fewer instructions have shown little in time.** On a disturbed machine, the quietest runs of `4281329f` and of a build with about a tenth fewer both gave 120,000 trades a second. One worker on a node costs 57 µs a trade where three cost 76, so what crosses between cores is the next thing to measure.

### Forty machines again

The question is the earlier one: do 40 machines of 8 cores hold 400,000 trades a second for two minutes, with all 40 million players? **They do not, at least just after a load.** The build was `d4c53845`, with 20 generators and routed clients. Each column is one run, and is void by the generator's rule.

| offered | 400,000 for 120 s | 600,000 for 25 s | `fabric`, with a log, at 600,000 |
|---|--:|--:|--:|
| committed | 390,700 | 443,900 | 599,000 |
| trade, median / p99 ms | 117 / 4,489 | 807 / 4,948 | 24 / 309 |
| failed | 3.6% | 30% | 0.02% |
| µs a trade | 370 | 427 | |
| cores: the node; everything else; idle; stolen | 3.8; 1.4; 2.0; 0.4 | | |
| the median read through half of the nodes; nine in ten; the last | 43; 583; 1,359 | 239; 827; 1,120 | |

- **The first run began while the load was still being compacted.** Failures fell from about 200,000 a second to under 1,000 in its last ten seconds. The median machine wrote 123 MB a second, and one disk was 88% busy.
- Engines peaked at up to 15.2 GB, against a median of 9.9, and several disks filled for a while. That began 14 moves, and 39 more followed for balance. Leaders changed about 1,400 times in eight minutes. So a load should slow down while compaction is behind, which is the next thing to build.
- The last machines led nothing. Two had lost about three cores, and the third had that busy disk. Why its reads took a second was not traced, and nor was the run at 600,000.
- The load took 116 s for half of the generators, and 125 s for the last. A first check was stopped at 150 s, when the servers had been nearly idle for over a minute. A second took 139 s, and was clean.

## Release 0.3.0

### The questions

These were written before any machine was borrowed. One machine has one disk and no network, so it cannot answer them.

1. Is a backup and a restore as fast for each node on 24 machines as on 3? How far behind do a continuous backup and the feed run at a fleet's rate?
2. Do 1,000 nodes with 200 GB on 40 machines now recover by themselves from an overload and a reboot?
3. Do 40 machines hold 400,000 trades a second just after a load, once a load yields to compaction?
4. Do 400 machines hold 600,000 for two minutes, through a lost machine, a surge and a restart, and is every answer right?
5. Does a cluster that relays keep its promises through real power cuts and partitions?

### Backups on 3 machines and on 24

The build was `d4c53845`, on machines of 8 cores. Each node led 1.5 GB. Nineteen Versity gateways on other machines held the bucket in memory, and a proxy on each node chose among them by an object's name. Each figure is one run, in MB a second for each node.

| | 3 machines | 24 machines | required |
|---|--:|--:|--:|
| a backup with 4 jobs a node, twice | 63; 75 | 77; 53 | 100 |
| a backup with 12 | 152 | 85 | 100 |
| a restore, with the pass that checks it | 42 | 26 | 100 |

- **A backup waits on round trips,** with most cores idle. So 12 jobs became the default. On 24 machines the last tenth of the shards took a third of the time.
- A restore writes three replicas, so its nodes stored 126 and 77 MB a second. The larger one also replayed 5.2 million trades, and 95% of its bytes were done in three quarters of its 63 s.
- At 26 MB a second, **4 TB would take 64 minutes on 40 machines** [E], where the aim was 30.
- At 120,000 trades a second, with none failing, six parts of the feed stayed under 2 s behind. A continuous backup took 5 to 11 s for each checkpoint, and so was up to 20 s behind. It had caught up 5 s after the trades ended.
- **The restored clusters' checks did not finish,** by a mistake in the steps: each machine stopped its node when its own share was checked. The shares that finished were clean, and the coins were not counted.

### A thousand nodes on 40 machines

The build was `d4c53845`, with 25 nodes on each machine, and clients that kept to six nodes. Hosts took up to 4.8 of the 8 cores. **The cluster now recovers by itself from a surge and a reboot.**

| event, at 5,000 trades a second | what happened |
|---|---|
| 32,000 a second are offered for 15 s. | All were carried, with a p99 of 1.3 to 1.7 s. That run failed 0.07%, and was normal 2 s later. The mesh had committed 8,300 and never recovered. |
| One machine is killed, and starts 15 s later. | Nothing failed. |
| All are killed, and start 5 s later. | Commits resumed after 13 s, and failures ended after 34 s. |

- **Forming the cluster took about two minutes.** Shards that served rose to 628 of 2,000, fell to none and then recovered. Nodes on weak machines got their first map a minute late, from seeds that did not answer. That was not traced further. Five of six loaders gave up meanwhile, and were run again.
- Loading 200 GB then took 180 s for half of the generators and 277 s for the last.
- The check found every coin and item. Four of its six shares of IDs and filler were clean, and the other two were stopped unfinished at 170 s.

### Forty machines, with loads that yield

The build was `927a44ac`, with 20 generators, routed clients and all 40 million players. Each column is one run, and is void by the generator's rule. **One machine that could not hand over its leaders failed the run.**

| offered | 400,000 for 120 s | 600,000 for 25 s | `fabric`, with a log, at 600,000 |
|---|--:|--:|--:|
| committed | 394,100 | 566,900 | 600,000 |
| trade, median / p99 ms | 122 / 4,047 | 217 / 4,719 | 21 / 54 |
| failed | 1.4% | 4.8% | none |
| µs a trade | 341 | 298 | |
| cores: the node; everything else; idle; stolen | 3.4; 1.5; 2.0; 0.8 | 4.4; 1.2; 1.1; 0.5 | |
| workers: running; waiting for a core | 2.7; 1.2 | 3.4; 1.3 | |
| the disk was busy for; MB sent | 23%; 73 | 22%; 106 | |
| the median read through half of the nodes; nine in ten; the last | 28; 92; 1,662 | 47; 284; 653 | |

- At 400,000, 1.8% failed for 85 s, and almost none in the last 30. A machine that had lost 4.8 cores kept three to five leaders for just those seconds, because [its transfers never finished](hand-over.md#a-weak-leader-could-not-hand-over). That was mended afterwards.
- At 600,000 three machines led nothing. Five others, which led 12 to 20 shards, had full workers and refused 40,000 to 200,000 requests a second. **So that rate needs less CPU for each trade,** and not only better placement. The last such run had failed 30%.
- **The load filled no disk,** and engines stayed even. But ten of 20 loaders gave up at about 80 s, when one weak machine had refused a request for a minute, and they were run again. All had finished at 344 s, and leaders changed about 550 times. A loader now goes on while any of its requests is served.
- The check was clean, in 138 s.

### Four hundred machines: the last table

**They carry the peak for two minutes, at the limit that their network sets.** The build was `7a992524` with the `timing` profile, on machines of 4 cores, with all 40 million players and default settings. It is one run, and is void by the generator's rule, since 2.6% of arrivals were late.
Clients kept to four nodes, as the packages do, and `grid.plan` was changed from six to say so. `recovery.plan` likewise now has the clients with which the thousand nodes ran.

| 600,000 offered | `b6749427`, on other machines | `7a992524`, 120 s | `fabric`'s `full-any-3d`, three runs on the same machines |
|---|--:|--:|--:|
| committed | 385,000 | 600,700 | 599,000; 597,000; 600,000 |
| trade, median / p99 ms | 2,425 / 5,014 | 155 / 528 | 150 / 844; 155 / 1,087; 148 / 587 |
| read | 2,474 / 5,014 | 64 / 344 | 59 / 515; 63 / 622; 59 / 367 |
| failed | 45% | 0.020% | 0.12%; 0.26%; 0.01% |
| cores: the node; everything else; idle; stolen | 1.3; 1.6; 0.7; 0.4 | 0.8; 1.2; 1.2; 0.6 | |
| workers waiting for a core | 1.3 | 0.5 | |
| thousands of packets, and MB, sent | 25; 20 | 8.7; 47 | |
| the disk was busy for | | 15% | |
| µs a trade | | 554 | |

| ms inside a node | all | preparing | deciding | finding a leader | admission and locks |
|---|--:|--:|--:|--:|--:|
| the median trade | 148 | 76 | 64 | 7 | 0.2 |
| the slowest fiftieth | 479 | 208 | 140 | 115 | 7 |

| phase, in seconds | half of the machines | 90% | the last |
|---|--:|--:|--:|
| loading 40 million players | 44 | 53 | 69 |
| checking every coin and item | 50 | 50 | 52 |

- **The machines mostly wait for the network.** The median trade takes 1.03 times the limit's, and almost all of it is two rounds through relays. The limit's p99 is worse than ours, since it cannot spare a weak machine, and its runs last only a few seconds.
- **The last machines were those whose hosts took most cores.** The median read took 51 ms through half of the nodes, 68 through nine in ten, and 280 through the last. The three slowest had lost 1.6 to 2.4 cores, and led nothing.

| then, in turn | failed | what happened |
|---|--:|---|
| A node is killed, beside a numbered drop of 50,000 a second, for 30 s. | under 0.001% | Trades took 150 / 399 ms, and purchases 177 / 434. **The kill came 3 s before the measuring began,** by a mistake in timing, so the failover itself was not measured. |
| Three times the load is offered for 10 s. | 41% of a run of 50 s | Commits reached 1,245,000 a second, and then stayed under 40,000 for eight seconds. They were at the full rate 8 s after the surge, and failures were under 0.1% after 19 s. |
| A zone is killed as a run of 40 s begins. | 26% | Commits fell to 56,000, and passed 500,000 after 12 s. In the last seconds 4% were still failing. **That aim is missed.** |
| All are killed and started again. | 0.11% of a run of 35 s | The run began 33 s after the restart, and had its full rate 2 s later. |

The check came after all of that, with `--recorded-listings` and one ID in 20, and was clean. Of the drop's check, 399 shares of IDs were clean. The share that counts its stock was stopped unfinished at 30 s.

## What stands in the way now

- **On one machine,** a trade costs three times what the prototype's does, and [no one part of the gap is large](time-of-a-trade.md).
- **On a fleet at 1,500 trades a second for each machine,** the latency is the network's. The node's 554 µs are seven times the cost at one machine's ceiling, probably because each turn finds its memory cold and pays for its own packets.
- **A surge and a lost zone** find no room. After the zone, the median machine's workers ran 1.25 cores and waited for 1.16, refused 17,000 requests a second, and a trade spent 265 ms in admission. In the surge, retransmissions rose from 1 a second to 74, and goodput fell to nothing, where the simulator keeps it flat. So the simulator lacks something of a full tunnel. That state has not been profiled.
- **On 40 machines,** 600,000 a second fills the workers of the nodes that lead most, at 298 µs a trade.

## Each figure that was asked for

Ratios are against `b6749427`. The links lead to the runs, and to what stands in the way of each miss.

| area | met | missed, with what was required |
|---|---|---|
| [the data path](release-comparison.md) | The ceiling is 2.24 times, CPU 0.45, a light load 0.38, plain connections 0.55 and `drop` 1.72. A trade takes 104,800 instructions. | Shared connections 0.66, `SET` 0.65 and `MULTI` 0.68 (0.6). Two of four shapes 0.70 (0.65). Six small nodes 1.34 (1.7). Every aim but that for 3 × 4 cores, above all [40 µs](time-of-a-trade.md). |
| [400 machines](#four-hundred-machines-the-last-table) | The peak, its latency, the drop beside a dead node, the return from a surge and a restart, and the thousand nodes. | The aim for a lost zone. `scripts/surges machines` [fails](flat-goodput.md) at 200 nodes. |
| [weak machines](flat-goodput.md) | One weak node of nine takes the p99 from 21 to 27 ms. | Low priority 1.5 to 4.9 times (2). Overload seeds 81 of 100 (86). On [40 machines](#forty-machines-with-loads-that-yield), the load needed a second try, and 1.4% failed at 400,000 (0.1%). |
| [storage](storage-figures.md) | The log and the engine take 0.48, in short runs. | Bytes written 0.63 (0.5). Cold data 1.9 (2.5). Five times memory 1.0 to 1.5 (3). Large inventories 2.0 (3). Rebuilds 290 MB/s (300). A load's writes 5.2 (3). Decay over 12 minutes was not established. |
| [backups and the feed](#backups-on-3-machines-and-on-24) | A restore is 27 times as fast, the feed on 768 shards 0.88, and an export 200 MB/s. | Six parts 1.5 to 3.0 (4). On 24 machines a backup makes 85 MB/s and a restore 26 (100), and a continuous backup is up to 20 s behind (10). |
| [real sales](script-cost.md) | Sorted sets 1.0, hot scripts and two hot keys about 50 times, and 200 markets 1.75 of Redis. | One market 0.44 (0.5). [Streams](shared-collections.md#streams-which-are-not-built) are not built, and the reservations remain. |
| [the house](counting-the-house.md) | One circle of imports is left in the rebuilt crates. | There are more lines, constants and mechanisms than before. The manual has 73,000 words. |
