# What stock clients' traffic costs

**Conclusion.** The shapes that had gained least do not leave the short path, except that one took a needless third round. They have few requests in flight, so their turns and syncs are nearly empty, and half of their time goes to the kernel, which `b6749427` paid alike.
A trade is now decided beside its ID, large hashes are fetched ahead and overwritten in place, and a busy node waits at its syncs, in step with the others, and not at its turns.
Every shape is now at or near its least aim, and **none reaches 0.35.** `SET` and `drop` were just short of theirs, by less than the noise.

## The problem

Against `b6749427`, `peak` with `ASYNC` cost 0.44. But the trades of `scripts/shapes` cost 0.68 to 0.84, and pipelines 0.56 to 0.72. [Those figures](read-copies.md) were from busy cores.

All figures here are from three nodes of one worker, which shared eight cores with their client. Nothing else ran on those cores, but the other 24 of that virtual machine (an Intel Xeon) were busy.
Separate runs of one build differed by up to a half. So the clusters that were compared all stayed up, and took turns in bursts of 0.35 s, or of 1 s for `workload`. A ratio is the median over 6 to 24 such turns, and is still uncertain by about 5% unless it says 24.

## Where the time goes

These are percentages of the nodes' time at `46479ff4`, by `perf`.

| | `json-blocks` | `wide-hashes` | `multi` | `get` |
|---|--:|--:|--:|--:|
| workers in the kernel: waking and being woken | 7 | 15 | 18 | 11 |
| workers in the kernel: sockets and page faults | 16 | 13 | 17 | 32 |
| the log's thread | 21 | 24 | 26 | 1 |
| the engine's | 10 | 7 | 4 | 0 |
| sessions and connections | 5 | 2 | 4 | 12 |
| coordinator | 3 | 3 | 2 | 6 |
| shard | 9 | 13 | 6 | 4 |
| turns, frames, links and Raft | 10 | 12 | 13 | 18 |
| the model, the allocator, copies and other libraries | 16 | 10 | 9 | 14 |

So free sessions and a free coordinator would take 5 to 8% off a write. In `wide-hashes` a node made about 1,500 syncs and 6,000 turns a second, for 4,500 trades in the whole cluster.

## What each change gained

| change | CPU | rate | measured on |
|---|--:|--:|---|
| The anchor stays with the ID | 0.88 | 1.13 | `json-blocks` |
| the same | 1.02 | 0.98 | `drop --bundle --numbered`, which it could have harmed |
| A field that keeps its length is overwritten in its base | 0.96 | 1.07 | `wide-hashes` |
| No pause between turns | 0.98; 0.98 | 1.10; 1.03 | `multi`; `wide-hashes`, 24 turns |
| and syncs 750 µs apart, in place of 500 | 0.96; 0.93 | 0.97; 1.11 | the same |
| and in step by the wall clock | 0.90; 0.91 | 1.02; 1.03 | the same |
| Fields are fetched ahead, and a filter spares the tree | within the noise | | `wide-hashes`, where finding fields was 4% |

- **The anchor.** `DECRBY` and `INCRBY` return their sums, so any two were locked in order, in case they were hot. That put the anchor on one of them, and the ID's shard then took a third round. So did any value of over 256 bytes. Now a trade with an ID orders its counters only if one of its keys is hot or it has met another, and the receipt outweighs 2 KB.
  Among 64 shards or more nothing changes for counters, since a coordinator cannot know there what is hot. Such a block still takes three rounds.
- **The pause between turns** began at 40,000 inputs a second, and each of a sync's answers counted as one. So it was made for a few dozen callers, and then cost a timer's wake-up and gathered nothing. Those answers no longer count. Leaving it out altogether cost 6% in an open loop, and 8% for `GET`s from a slow client.
- **Syncs in step.** A round of consensus waits for two logs. If all sync at the same moments, most of a transaction's next round is ready for the next. This was measured on one machine, whose nodes share a clock and a disk. It should gain nothing where clocks are over about 200 µs apart, and was not measured across machines.
- **The price** is that a commit waits 125 µs longer on average for a busy log, and that a log counts as busy from 10,700 appends a second, where it was 16,000. With the first two of the changes to waits, the median trade of an open loop stayed at 3.0 ms, and that of 24 callers went from 1.8 to 2.0.

## Against `b6749427`

The old build was the release's binary. The new one had the `timing` profile, and was "Record what stock clients' traffic costs". The shapes are three pairs of two seconds by `scripts/shapes`. The last three rows are two pairs, with two cores for each node and two for the generator.
`crafting` was written after the profiles were read, and first run for this table.

| traffic | µs of CPU, old to new | ratio | required |
|---|---|--:|--:|
| `json-blocks` | 304 to 194, 263 to 154, 229 to 175 | 0.64 | 0.65 |
| `sets-and-expiries` | 132 to 56, 122 to 61, 167 to 54 | 0.42 | 0.65 |
| `wide-hashes` | 738 to 493, 732 to 474, 794 to 511 | 0.65 | 0.65 |
| `crafting` | 193 to 86, 163 to 124, 215 to 121 | 0.56 | 0.65 |
| `get` | 3.3 to 1.9, 3.2 to 1.9, 3.4 to 2.1 | 0.60 | 0.6 |
| `set` | 30 to 20, 34 to 19, 30 to 18 | **0.61** | 0.6 |
| `set-ex` | 47 to 27, 46 to 27, 47 to 28 | 0.59 | 0.6 |
| `multi` | 162 to 100, 169 to 99, 162 to 88 | 0.58 | 0.6 |
| `peak`, 1,024 plain connections | 178 to 93, 147 to 78 | 0.53 | 0.6 |
| `peak`, 4,096 callers with `--multiplex` | 135 to 71, 121 to 68 | 0.54 | 0.6 |
| `drop` within budget, thousands a second | 60 to 87, 67 to 91 | **1.41** | 1.5 |

A build of twenty minutes later, with other work on the allocator, gave 0.56 for `json-blocks` and 0.63 for `wide-hashes`. The other shapes were not run again.
The generator's two cores may have limited `drop`, whose ladder also had steps of a tenth. Where all shared eight cores, its closed loop committed 1.8 and 2.0 times as much, for 0.54 and 0.57 of the CPU.

## What failed, and wrong guesses

- **I expected owned types and general machinery.** No function of the sessions, the coordinator or the shard has over 3% in any shape. Decoding rare steps is about 2% of `sets-and-expiries`, which cost 0.46 once its cores were quiet.
- **Longer pauses between turns** only slow such callers down. At 400 µs, `multi` cost the same and committed a quarter less. A closed loop's batches follow from its callers, and not from the pause.
- **No spacing of syncs** raised the rate of `multi` by a fifth for the same CPU, and cost 8% more in an open loop and for `wide-hashes`. Syncs 1 ms apart saved 3% more than at 750 µs, and cost `multi` a sixth of its rate.
- **One write for a block's `QUEUED`s and its `EXEC`** was built ("Send a block's QUEUED replies together with its EXEC's") and removed untimed. It should save about 4% of `json-blocks`. But after a reset Lettuce drops its oldest unanswered command, which would have been the `TXID` for as long as the block took to commit.
- **Holding a pipeline's replies** while further blocks commit could save 3 of the 7% that `multi` spends on writing to clients. It was not built, since a client that resends would then repeat more of what has committed.

## What stands in the way

- **Pipelined `MULTI` cannot reach 0.35 one block at a time.** Each connection has one transaction in flight, so 48 connections fill no sync. Merging blocks that span shards would let a lost shard hold keys of a block that never named it. Preparing the next block while this one is decided would keep that promise and halve the rounds, but needs a request that waits for another's answer. It was not built.
- **A sync costs about 120 µs of the log's thread,** for two waits for the device and one for its time. It then wakes a worker, whose packets wake two more. Waking a thread on an idle core of this machine costs its waker and itself about 12 µs each.
- **A pipeline of 16 `GET`s is five packets,** which is the least that shows its leaders to be current. Sending them was 27% of its time.
- **80,000 instructions for `peak`.** `scripts/trade-cost` counts 103,900, of which 11,200 are its own stand-ins. Sessions have 18,700 and the coordinator 21,000. No function of theirs has over 3,300, so the aim would need three fifths of both to go. None was changed.
