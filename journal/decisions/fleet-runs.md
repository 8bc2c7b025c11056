# Brindlewick's peak, and 1,000 nodes, on separate machines

**Conclusion.** Sixty chosen servers held 600,000 trades a second for five minutes through the faults. With `--memory 16GiB` they met the aim for failures, with 0.014%, and missed the aim for the p99, with 342 ms. With default settings they missed both. Forty servers were not tried.
A thousand nodes first fell in a storm of pings and dials. With *patience* they loaded 200 GB and held 15,000 trades a second with a machine lost. **They recovered from neither an overload nor a reboot,** and with [limits on their background traffic](background-traffic.md) they still do so only in part.
Every check that could finish was clean. [docs/scaling.md](../../docs/scaling.md) has the final figures.

Each row is one run on 2027-01-08, on virtual machines of 8 cores, and latencies are the median / p99 in ms. Each try had other machines, so only large differences mean anything.

## The questions

These were written before any machine was borrowed. One machine of 32 cores commits about 110,000 trades a second, has no real network between its nodes and cannot hold 600 GB, so it can answer none of them.

1. Do 600,000 trades and 3 million reads a second last five minutes, through a loss of power, a slow machine and a numbered drop? How many servers of eight cores does that take, and what is the highest rate within budget?
2. Can 1,000 nodes on 40 machines load 200 GB with default options, and hold 5,000 trades a second through the loss of a machine? What is their limit, and what sets it?
3. How long do `status`, the console, the feed and a backup take at that size?

Nine servers rehearse both plans first, at the same load for each machine. They show how many servers and generators the first question needs, and which limits do not need 40 machines to appear.

The first rehearsal left one question that could not wait for the final build, because its answer might change the server. Does a mesh of 1,000 nodes survive its bulk load and the operator's tools, when 225 nodes already called themselves slow?
That depends on the tunnels between 40 machines and on 600 GB of writes, so 40 machines are borrowed briefly for it.

## A rehearsal on nine servers

This used a build from before the [congestion window](congestion-window.md). **Its files were lost, and these notes are all that remains,** so none of its figures can be checked again.

- Every check was clean, over 29 million IDs.
- 5,000 trades a second on each server were within budget, and 10,000 gave a p99 of 94 ms. 15,000 were the edge: one run of 200 s stuck at 73% of that.
- Nodes shed load when they were 40 to 70% busy, while their hosts were stealing CPU.
- Slow loads jumped with the default 2 GiB of memory.
- At 600,000 a second, the hot keys of `peak` itself would need 50 to 150 holders at once.
- 225 small nodes held 4,500 trades a second, but the bulk load made them call themselves slow.

## A thousand nodes

Forty machines each ran 25 nodes. Each try left a question, which was written here before the next: whether patience ends the storm, and then whether rarer pings let fallen machines get up again.

| build | bulk load | 5,000 a second, losing a machine | offered 22,000 and then 32,000 |
|---|---|---|---|
| before patience | 327 nodes down within 10 s, and 500 shards without leaders after 40 | | |
| patience, in a quick build | 200 GB in 155 s | The p99 stayed at 430 ms for over a minute. | Four machines stayed down for four minutes, and `check` could not finish. |
| and routes that follow the map, with rarer pings, in a quick build | 2 GB in 16 s | It was normal after 5 s. | Two machines stayed down. It was not checked. |
| `4ea37df2`, with a cheaper link monitor | 200 GB in 133 s | It was normal after 6 s. `check` was clean. | Four machines stayed down, one of them since its reboot. It could not be checked again. |

### The storm

The budgets for pings and dials bound each sender, but nothing bounded what one machine received. When a machine was 150 ms late, a thousand peers searched for relays to its nodes, and each relayed ping opened more connections.
Links that were silent for 1.75 s were closed and dialled again. A victim made 3,000 dials and up to 29,000 retransmissions a second. Victims were neighbours, probably because a search tried the peer's own cell first.

The cure is [patience](../../docs/internals/load-control.md#patience), which grows with the cluster and spares only Raft. A search needs a second sign of interest, so a dead node from which the leaders have moved is never searched for.
The cost is that a link between strangers is relayed around up to 1.5 s later. The simulator shows that 201 nodes still meet the 5 seconds, but the tests of 1,000 link monitors leave that delay out.

A longer back-off for redials was rejected on paper, since it would also delay the end of a partition. So were slower buckets for every node, since one node with 499 broken links must still find relays in time.

The very first try was spoiled by the script itself. Its `INFO` counted the keys on all 2,000 shards, from 40 nodes. The script now names its sections, and a node counts more rarely. The table's first row is a second start without that.

### Stale routes

A coordinator among 1,000 uses a given shard about once in a minute or two. So each one found each dead leader by its own timeout of 350 ms, long after the failover. An idle route now follows the map.

### Past the limit

At 22,000 trades a second the machines sent 47,000 packets a second, and the slowest fell behind. Five changes were made for that. **None is shown to help by itself, and together they did not end it.**

| change | what was seen |
|---|---|
| Leader pings go out together, once in 3 s. | With the next three, the healthy machines sent 10,000 packets a second in the collapse, where they had sent 20,000. |
| A search outlasts that period, so that it does not begin afresh. | |
| A search tries four strangers before the peer's own cell. | |
| A routine ping costs up to eight tokens (`4ea37df2`). | It was removed, because a test showed that mended links among 400 nodes then kept their relays too long. |
| Over 128 doubtful links are looked at only every 25 ms. | A victim's workers had taken two thirds of its processors, mostly for that list. Victims then used 3 to 4.6 cores in place of 6, and stayed down. |

In the last try the healthy machines sent 15,000. A victim's tunnel stays full of handshakes that take longer than their timeouts. Restarting the victims did not help, though that was done as a reboot, which has the fault below.
What is missing is a limit that the victim sets itself, on whom it talks to while it is behind.

### A reboot is another storm

The lost machine was started again as after a reboot, with no load running. It made 9,800 dials a second at first, then sent 50,000 packets a second, and did not rejoin. Load was offered 20 s later.
Then all 40 machines were rebooted together, and after 100 s no shard served.

The likely cause was found by reading, and has not been tested. The [check for disks from different moments](sync-clock.md) asks every member every 100 ms until it answers, which is 10 million messages a second among 1,000 nodes.
It was left alone, because asking more slowly would let replicas start before the answers had come. The wait must grow with the pacing. A node that restarts without a reboot asks nobody.

No pacing was needed after all. Above 64 nodes a disk has counts only for its neighbours, so any other node could only answer that it had lost nothing. Those are no longer asked.
When 130 nodes on one machine were killed and started without evidence, they made 3,747 dials in four seconds, against 18,539 before (one run each). Both were healthy within seven seconds. The fleet has not been tried again.

### The tools

`status`, the console and the feed needed nothing. A backup asked four shards at a time in each of its five rounds, so 2,000 empty shards had not finished after 45 s. With a thread for every 16 shards they took 24 s. Both were timed during the first storm.
It also renewed its leases one at a time, and now does so in 64 batches. All pages still pass through one node, which gave 86 and 115 MB a second with four jobs, and 156 and 187 with 32.

## The peak

All of these used `4ea37df2`. That build still passed envelopes between workers in parcels, which were later removed. Each server had 100,000 players and 10,000 trades a second.
The drop came on top of that rate. The machine that lost power was cut off first, so that it sent no resets.

| servers | generators | memory, GiB | seconds | faults | trades | failed or over 2 s | |
|---|--:|--:|--:|---|---|--:|---|
| 9 | 2 | 2 | 8 | none | 32 / 84 | 0 | |
| 9 | 2 | 2 | 55 | all | 52 / 6,914 | 7.7% | Void. Two connections to a node kept two of its six workers busy. |
| 60, as they came | 12 | 2 | 12 | none | 137 / 598 | 0.05% | Void, as two generators were late. |
| the same | 12 | 2 | 12 | none | about 170 / 2,300 | 1.2% | Two generators were late again. |
| the same | 12 | 16 | 15 | none | 129 / 2,359 | 1.1% | |
| 60, chosen | 12 | 16 | 300 | all | 100 / 10,879 | 8.1% | Void. Four generators collapsed. Seven of the others saw a p99 of 243 to 274 ms, and one 647. |
| 60, chosen again | 18 | 16 | 300 | all | 99 / 10,224 | 1.4% | Void. One generator collapsed. The others saw 311 to 326 ms, and under 0.02%. |
| the same | 18 | **2** | 300 | all | 144 / 1,196 | **0.91%** | |
| the same | 18 | **16** | 300 | all | 104 / 342 | **0.014%** | |

Machines were chosen by a few seconds of arithmetic on all cores, in which they ranged from 126 to 364. Every one of these clusters checked clean, the last four over 182 to 191 million IDs each.

- **The slowest machine sets the limit.** Two hosts that lost four cores gave their leaders to neighbours that were slow too. Those refused over 100,000 requests a second while most nodes were half idle, and the planner gave them more leaders.
- **The default memory is too small.** Slow loads rose to 7,000 a second on each node, against 200 with 16 GiB, and nodes used 4.1 cores against 3.2.
- **Latency seems to be waiting for processors.** In one sample, workers spent a quarter to a third of their time on the run queue. A `GET` at its own leader took 20 to 130 ms at the median, where a `PING` of another node took 8 to 16.
- **A delay of 100 ms hides in that.** The delayed machine was called slow for only part of its minute.
- **The generator can hold itself down.** The rows before the last two used `--resend-after 1000`. A generator whose own tunnel was a second behind then sent every request again each second, into a queue with no bound, and never caught up.
  The last two rows use its default, which resends refusals at once and gives up on a silent connection after 4 s. That is kinder to the generator, and makes a loss of power cost more. The queue has not been mended.

**A wrong guess** was that the hot wallets of `peak` would set the limit. Even the slowest trades waited for locks for about a millisecond. The slowest reads did wait for intents, for 150 ms.

The two valid five-minute runs also gathered requests for 6 ms in the generators, where the void ones had gathered for 4.
