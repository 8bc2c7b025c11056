# Hot keys: the item drop

**Conclusion.** Two mechanisms let 200 counters sell 50,000 items a second: adds share a counter in escrow, and a hot key's shard is made the anchor. Both remain.
The gates and the waking of waiters described here have been replaced by [admission control](admission-control.md) and [the lock table](lock-table.md).
[Designing for hot keys](../../docs/learn/hot-keys.md) has the current figures.

**The problem.** 50,000 purchases a second want 200 stock counters, the top one 8,500 times a second. An intent stands for two rounds
of consensus, a millisecond or two even on one machine, so a key that is locked that way sells under a thousand a second, whoever wins each conflict.

Unless a table says otherwise: one quiet 32-core machine, three nodes of 4 workers on 18 cores, fsync on, 2,048 connections, purchases given up
after 1 s. These are single runs of 2 or 3 seconds, so differences under about 15% mean nothing. To repeat one: `scripts/bench drop --rate 50000 --connections 2048 --numbered --fee --budget 100`.

## How the first version failed

Two mechanisms were written before anything was measured. The **hot anchor** puts an attempt's transaction record on the shard of its hottest key,
which then takes no intent. **Shared adds** let many intents hold one counter. Each was switched off by its tuning at `dfa01fd` (`hot: u32::MAX`, `max_sharers: 1`).

Commits a second of 50,000 offered, with p99 in ms where it kept up, and in brackets what the design's queueing model had predicted:

| scheme | even | Zipf | numbered | fee | numbered + fee | bundle | numbered bundle |
|---|---|---|---|---|---|---|---|
| wound-wait alone | all, 60 (all) | 1,485 (52%) | 8,538 (52%) | 0 | 0 (1%) | 58 (13%) | 2,160 |
| hot anchor | 48,913, 119 (all) | 1,405 (all) | all, 18 (all) | 2 | 0 (52%) | 51 (44%) | 3,222 |
| shared adds | all, 8 (all) | all, 8 (all) | 8,645 (52%) | all, 22 | 147 (52%) | all, 82 (all) | 2,146 |
| both | all, 11 (all) | all, 8 (all) | all, 16 (all) | 45,522, 330 | **321** (all) | all, 20 (all) | 3,770 |

The anchor's row understates it: it ignores steps that could share, so with sharing switched off it helps only the numbered drops.

**Where the model was wrong.**

- It gave every purchase its own patience. Real clients share connections, and those stuck on the top key soon hold them all, so 3% commit and not 52%.
- It charged nothing for CPU. Admitting an add looked at every pending one, and each add that ended woke every waiter, each of which looked at every pending add again.
  With a fee account that all purchases hold, "both" committed 321 a second where the model said all.
- It had no caps to overflow, and knew each key's heat exactly. Both mattered, below.

## What was changed

1. **Pending adds are summed** (`Pool` in [escrow.rs](../../core/shard/src/locks/escrow.rs)), and holders are grouped by field, so admission costs the same for one or thousands.
   A waiter is woken only by the key that stops it. Numbered + fee went from 321 a second to all 50,000.
2. **A write that will hold nothing passes waiters that will.** A Decide is over in an instant, and it already holds intents elsewhere.
   Without this, numbered bundles commit 7,913 a second; with it, 11,538.
3. **Gates** (since replaced by [admission control](admission-control.md)). Each coordinator lets two attempts at a time go for a hot key that they must hold alone. The rest wait in order, holding nothing.
   Without gates, 3,845 numbered bundles a second; with them, 11,538. One at a time was no better (11,430 against 10,303 for bundles; 643 against 755 for one pair).
4. **A request that fails on arrival does not heat its key.** A sold-out item cools within seconds and becomes a participant again,
   which refuses from memory and logs nothing. This is tested by counting messages, and was not timed.
5. **A counter with too many sharers refuses the next.** It used to make it wait, and so wound every younger sharer. Nothing showed on one machine.
   On three, 4,500 connections passed the cap of 4,096, and numbered + fee fell to 550 a second; 3,600 connections were fine. The cap is now 32,768 too.

Transactions with several exclusive hot keys have [their own entry](deadlock-avoidance.md).

## What it does now

50,000 a second for 60 s at `e810eaa`, on three nodes of 3 workers and 12 cores. Two such clusters ran side by side, sharing the disk.
Every purchase got a final answer, none was resent, and each check of IDs, coins, stock and serial numbers passed.

| | Zipf | even | numbered | fee | bundle | numbered + fee |
|---|---|---|---|---|---|---|
| p50, ms | 9.7 | 7.4 | 7.9 | 9.1 | 9.9 | 14.5 |
| p99, ms (the budget is 100) | 28 | 31 | 32 | 62, void | 65, void | 93 |
| longest gap on the top key, ms | 17 | 43 | 23 | 10 | 23 | 29 |
| cores busy | 8.1 | 7.7 | 8.3 | 8.1 | 8.7 | 9.0 |

The generator called two runs void. The reason was not kept; it had only four cores, and probably fell behind.
They were repeated at `e1a06c6` on 18 cores of another machine, with 14 for the generator, and neither was void: p99 was 54 ms for bundles and **123 ms with the fee, which is over budget**
(11.5 for the plain drop). At `88d49ff`, with 12 threads for the generator, [the fee had 9.1](first-measurements.md#drop). The figures below are from builds slightly before `e810eaa`.

**At more than twice capacity.** To make that possible to offer, the nodes had 2 workers each on 6 cores, and there were 4,096 connections.

| | Zipf | even | numbered | fee | bundle | numbered + fee | numbered bundle (18 cores) |
|---|---|---|---|---|---|---|---|
| offered 80,000, just above capacity | 79,081 | 76,402 | 72,394 | 68,893 | 66,290 | 58,965 | 7,818 of 10,000 |
| offered 200,000 | 80,879 | 79,529 | 77,742 | 63,011 | 63,943 | 61,564 | 8,102 of 28,000 |
| longest gap on the top key, ms | 9 | 20 | 18 | 12 | 3 | 25 | 8 |

**Beside other traffic.** With numbered + fee at 50,000, `peak` at 5,000 a second had a p99 of 31 ms, and its reads 18 ms (8 s).
During the Zipf drop, `GET` of the top counter took 6 ms (p99 11), and an exclusive write to it about 6 ms (at most 12).
Fifty clients running `MULTI` with an `INCR` of one hot key and one cold committed 19,000 blocks a second, and as many on four fields of one hot hash; the client was a Python script.

**On three machines,** 8 cores each and 3 ms apart, each with its own generator, through tunnels that cost CPU: the Zipf drop kept up at 50,000 a second with a p99 of 93 to 108 ms,
and numbered + fee with 35 to 76 ms in most seconds, after a first second at 400 ms while heat was learnt. With 90,000 units of each product, the top key's leader was killed just as it sold out.
The other two nodes' clients saw at most 0.9 s without an answer on that key. All 836,386 acknowledged purchases were found, each serial number once, with stock and coins exact.
In another run a slip killed the key's next leader as well, so the majority was gone for 5 s; its 999,494 purchases were exact too.

**The hottest shard is not what limits the drop.** With polling workers and today's admission control, 2,048 closed-loop connections committed 171,449 and 147,601 a second on 12 cores, and 156,361 and 157,843 with `--even`, which has no hottest key.
Offered 160,000 with the data in memory, four seconds had p99s of 16 to 34 ms, but a stall at the end made the run's 416 ms. On the disk, which compilers shared, it fell behind. So the aim of 160,000 within 25 ms is at the edge of the nodes' CPU, and has not been shown.

## Not done

- Heat is learnt by colliding, so a drop's first moments are its slowest.
- A line at a gate could be merged into one attempt, which would lift the limit on a pair of hot keys. It was argued and not built: each member needs its own receipt and its own failure.
