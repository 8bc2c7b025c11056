# Parallel commits, and trades that start without a ping

**Conclusion.** Parallel commits have been removed, because they [broke promise 4](../bugs/simulator/parallel-commits.md). Their code is at commit `dffd4bf`. Every transaction on several shards takes two rounds of consensus.
No shard is pinged first unless it is suspected. A trade takes four round trips if it is routed and five if not, the client's own included, however long the cluster has been silent.
With parallel commits it took three. The rest of this entry describes the protocol as it was.

## The problem

On 40 machines the median trade took 13 bare round trips while most cores were idle. Each hop costs a round trip and a wait for a paced link, and is another chance to meet the network's tail.
A trade had up to seven: the client's, two for a ping and its ReadIndex round, two for the `Prepare` and its log entry, and two for the `Decide`.
The ping was sent to any shard that had not been heard from for 500 ms, which in a large fleet is nearly every shard.

These are medians in round trips, routed and to any node, on nine nodes with 20 ms between all parties. `simulate round-trips` prints the simulated ones, and its tests hold them.
The real nodes ran on one busy machine, behind proxies that delay each direction by 10 ms.

| | two shards | eight shards | after 4 s of silence |
|---|---|---|---|
| before, simulated | 4.05; 5.06 | 4.08; 5.07 | 6.07; 7.07 |
| before, real, on shards drawn at random from 36 | 6.24; 7.31 | 6.42; 7.73 | 6.23; 7.12 |
| without the ping, simulated | 4.05; 5.05 | 4.07; 5.07 | 4.06; 5.06 |
| **parallel commits, simulated** | 3.03; 3.04 | 3.05; 3.05 | 3.03; 3.04 |
| **parallel commits, real** | 3.22; 3.08 | 3.14; 3.18 | 3.10; 3.11 |

A later run, while the machine had three times as much work as cores, gave 3.13; 3.29, then 3.48; 3.61, then 3.13; 3.11.
Real trades on the same two keys, each sent as soon as the last was answered, took 3.06 and 3.07. So the next trade hardly waits for the last one's `Resolve`.

## The ping

The ping kept a transaction for a lost shard from locking keys on healthy ones, and brought the coordinator's clock above the shards' GC thresholds.

| option | why not, or why |
|---|---|
| Know liveness by node. | A coordinator hears from few of 400 nodes in any half second, and a live node may lead a shard that has no majority. Not built. |
| Ping without a ReadIndex round. | It still costs one round trip, and as many messages. Not built. |
| **Let the attempt be the ping.** | An attempt on several shards can be given up. A lost shard costs each coordinator one attempt, which holds its other keys for 350 ms. After that the shard is suspected, and is pinged first. |

Two kinds of write still ask first. One on a single shard has no phase in which it can be given up, so it would get `UNKNOWN` where it now gets `UNAVAILABLE`.
One without an ID could not be tried again if its coordinator's clock made it too old for its anchor.

A node also tells its coordinators whom its own replicas follow. So a node that is cut off suspects its shards before any request comes, and refuses the first one outright.
The first version told them only of replicas *without* a leader. Every replica is in that state while a cluster forms, so each coordinator's first trade on each local shard paid for a ping.
The simulator's test warms each route and missed that. Real nodes showed it, with a median of 5.0 for eight shards.

## The protocol

`ARCHITECTURE.md` at `dffd4bf` describes it. The known bugs of such protocols are mostly second commits, and records that were collected too soon. So each choice below gives up some speed to remove a class of them.

| choice | what it rules out | what it costs |
|---|---|---|
| Only transactions with IDs, anchored on the receipt's shard. | A retry, a twin or a fence must take the receipt's lock, so it cannot join an attempt whose fate is unknown. | Writes without IDs keep two rounds. |
| Only the first attempt. | No attempt changes its protocol halfway. | A conflict costs a withdrawal and then two rounds. |
| Nothing is applied until the anchor has logged a record. | Recovery never has to tell a resolved intent from one that never was, and records are collected as before. | Keys are held as long as before, though the client has its answer. |
| The anchor resolves its own intent as any participant does. | There is no second path that applies writes. | The anchor's keys are held for one more round. |
| Votes are logged, with their outputs, and never move. | Recovery finds the same timestamp and the same reply. | Readers wait for the `Resolve`, where they could pass an undecided intent. |
| A refusal is logged. | A late copy of a `Prepare` cannot succeed after its guard was reported false. | A failed guard costs a log entry instead of a ReadIndex round. |
| Each shard's outputs are at most its share of 1 KiB. | Recovery never meets a reply that the coordinator would have refused as too large. | A larger reply is tried again in two rounds. |

### A lost shard must not lock the others

In the usual form of the protocol, a coordinator that hears nothing from the anchor can do nothing, since the anchor may have staged. Its participants then stay locked for the whole outage.
Without the ping, every coordinator would do that to a few keys in every outage. Confirming the anchor first would put back the round that was saved.

So a vote can be *withdrawn* until recovery has asked for it, which *seals* it. A commit needs either the coordinator's word or every seal, so a coordinator that has given up can be obeyed by any shard that is not sealed.
The seal is logged, which only a recovery pays for. An anchor asks for votes only after a ReadIndex round, so one that has lost its majority seals nothing.
The anchor's own vote is never sealed, so a lost participant blocks nothing either.

What remains is a coordinator that dies at the same time as one of its shards loses its majority. In two rounds that blocks keys only if the shard is the anchor, and here it does so for any shard.
No protocol that answers after one round can avoid that, because the lost vote may have completed an acknowledged commit. The [guarantees](../../docs/guarantees.md#not-promised) say so.

### The model

`parallel_commit_model.rs` models one attempt, with messages that are lost, late or repeated for ever, failovers that lose unlogged state, false guards,
garbage collection, twins, fences, readers and pins. It visits all 395,928 states of two shards and samples those of three, and finds no broken promise. It then leaves out each of 20 rules, and each breaks one.
The rules were worked out on paper first, and the model and the code were written from them side by side. The model found no missing rule.

It leaves out deposed leaders, shared locks and time. Stories cover those on the real code, with 19 entries in `scripts/mutants.d`.
The simulator draws the protocol for each seed, and its single-fault drills give half of their writes IDs.

### What went wrong

- **A withdrawal was sent once.** If every route of a transaction was out of date, the withdrawal went to the same wrong nodes as the `Prepare`, and the client got `UNKNOWN` with no fault at all.
  Two simulator seeds of the first 1,600 failed for it. It is now repeated until it is answered. The test is `a_withdrawal_that_is_lost_is_sent_again`.
- **A withdrawing transaction was shed as if it were between attempts,** by an admission rule that was written at the same time. That was [a wrong answer](../bugs/simulator/first-seeds.md#a-transaction-was-answered-overloaded-and-then-committed), which the simulator found once the two were merged.
- **A fault kills leaders as well as majorities.** At first a seal was kept only in memory, and a new leader took every vote as sealed. `Release` and `CommitStaged` were sent once, since recovery would make up for their loss.
  But when two of five nodes die, some shards lose their majorities just as others change leaders, and then recovery cannot run. With every coordinator alive, 33 transactions kept keys locked on healthy shards, against 24 in two rounds.
  The seal is now logged, and the coordinator repeats both messages to a new leader. Two more runs left 19 and 62, against 22 in two rounds. All of those had been acknowledged, and had lost their anchor before its `Resolve` left.
- **"Cannot tell" overtook "no".** One seed in 2,000 got `UNKNOWN` with no fault. A slow log held each shard's "no", while its answer to a repeated withdrawal, that the attempt had already ended somehow, left at once. That answer now waits for the log too.
  The first guess was that recovery had committed the attempt. It was wrong, but it showed another needless doubt, so an anchor that has committed now answers a withdrawal with the result.
- **The fault harness never made a parallel commit,** even with `always`, and passed. Its transfers read their counters back, which ruled them out. `always` now includes those, and three scenarios use it.

## When to use it

A parallel commit gives the anchor an intent, a second log entry and a `Resolve`. It saves the anchor's ping and the readers' lookups.
`--parallel-commits` chooses between the two protocols in one binary, so each pair below is the same build. Latencies are in ms.

**On one machine** the second round costs about a millisecond. These are runs of `peak` for 10 s on three nodes and nine cores, with `ASYNC`, taken in turn while other work shared the disk.

| | CPU µs a commit at 30,000/s, pinned | median trade | CPU µs a commit at 25,000/s, not pinned | simulated capacity, a second |
|---|---|---|---|---|
| `never` | 245, 247 | 3.3, 3.6 | void, 247 | 18,818 |
| `auto` | 244, 252 | 2.9, 3.0 | 226, 232 | 19,104 |
| `always` | 247, 251 | 2.3, 2.0 | 233, 228 | 16,452 |

Pinned workers poll, which hides a difference in work. The last column is `simulate run --overload --from 8 --seeds 1`, whose cores are the limit. With `auto`, about one trade in 600 was a parallel commit.

**On 40 machines,** with a bare round trip of 4 to 6 ms, at 60,000 routed trades a second. These are single runs of 7 s, as median / p99.

| | trades, `ASYNC` | reads | trades, stock connections | reads |
|---|---|---|---|---|
| `never` | 45 / 165 | 19 / 98 | 62 / 222 | 31 / 192 |
| `auto` | **35 / 119** | 20 / 105 | **46 / 159** | 36 / 182 |

Trades gain a quarter. The slowest 2% of reads wait 32 to 60 ms for an intent instead of 15 to 28, but they send no lookups, and their totals are alike.
At 600,000 a second about a third of reads met an intent, so a read took as long as a trade. There was no clean comparison at that rate.

So neither protocol wins everywhere, and the coordinator chooses for each transaction. It takes two rounds if, in the last second, every one of the transaction's shards has logged a write within 2 ms or has reported a busy worker.
One quick answer is enough, since load lengthens the typical answer long before the quickest. A rule on the average would turn to the dearer protocol just as the processors ran out.
Hot keys, and counters that are read back, always take two rounds, in which the anchor holds nothing.

## Messages

A trade on a cold route loses a ping, a pong and a ReadIndex round for each of its shards. A routed trade's messages to its anchor stay inside the node.
What is left between nodes is four for each other shard: `Prepare`, `Voted`, `Resolve` and `Resolved`.

| considered | why it was not built |
|---|---|
| The coordinator resolves the participants itself, which frees their keys a round sooner. | Recovery could then find a participant that had resolved and forgotten the attempt, and would take that for a "no". |
| No `Resolved`: collect records below the oldest open intent in the cluster. | That is a central computation, and one lost shard would stop the collection everywhere. |
| One `Resolved` for many attempts. | Among 400 nodes, two shards seldom share a second trade within a second. It can only share packets with other traffic. |
