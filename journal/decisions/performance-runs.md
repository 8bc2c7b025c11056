# Runs on three nodes, from `1e0e825` to `3175a147`

**These figures are superseded by [a later comparison](release-comparison.md).** [Performance](../../docs/performance.md) has the current ones. This entry keeps the runs and comparisons that it once held.


Three nodes with four cores each commit about **49,000 mixed trades a second**, with five reads for each, within a p99 of 25 ms for trades and 5 ms for reads. That is with `ASYNC`.
Expect about 35,000 if only reads are pipelined, 25,000 with no pipelining, and 99,000 purchases in an item drop. Each trade has three durable copies. One unreplicated PostgreSQL 15 on the same 12 cores commits about 12,500 simpler trades.

Unless a section says otherwise, the runs were made on 2027-01-01 at `1e0e825`, optimised as `make build` does it, with default settings, over loopback on a 32-core AMD EPYC virtual machine that ran nothing else.
The nodes had no right to raise their priority, as without root. [Benchmarking](../../docs/benchmarking.md) has the workloads and rules.
Each of three rounds ran PostgreSQL (`swap`, 12 s), the earlier build `779f5c6`, and then this one. Every run was checked, with one ID in 50 looked up, and no answer was wrong.

The runs that are marked *Intel* were made at `854f31f`, on 12 cores of an Intel virtual machine whose other cores were very busy.

## What the fixes for correctness cost

The rest of this page is from before the [fixes](../../CHANGELOG.md) that followed `dffd4bf`. On 2027-01-02, `dffd4bf` and `d342c2a` were run in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
Both were built by `make unprofiled`, and each run of `scripts/bench` lasted 10 seconds, with three nodes on 12 cores. Later fixes are not in these figures. Each cell has the median, and then the range.

| load | `dffd4bf` | `d342c2a` | change |
|---|---|---|---|
| `peak --closed-loop --async --connections 3072`, committed/s | 69,200 (63,300 to 70,700) | 62,600 (59,500 to 66,800) | 10% fewer |
| `peak --closed-loop --multiplex --connections 1024`, which pipelines, committed/s | 43,500 (42,000 to 47,100) | 42,300 (38,500 to 42,900) | within the range |
| `drop --closed-loop --connections 2048`, committed/s | 136,100 (128,600 to 144,800) | 141,700 (135,200 to 143,100) | within the range |
| `peak --rate 15000`, p99 of trades in ms | 4.1 and 3.6 | 3.8 (3.6 to 4.1) | within the range |
| 300,000 `SET`s through `redis-cli --pipe`, on nodes that shared all the cores, in seconds | 1.60 (1.58 to 1.72) | 2.22 and 2.21 | 39% longer |

One run of `peak --rate 15000` at `dffd4bf` was void, and one timing of the `SET`s at `d342c2a` was not kept. Five of six runs of `drop --rate 30000` were void, since the generator fell behind, so they are left out.

Later that day, `dffd4bf` and `a9385fc` were compared in the same way, on another such machine.

| load | `dffd4bf` | `a9385fc` | change |
|---|---|---|---|
| `peak --closed-loop --async --connections 3072`, committed/s | 58,800 (54,900 to 62,300) | 55,600 (52,900 to 60,100) | 5% fewer, within the range |
| `peak --closed-loop --multiplex --connections 1024`, committed/s | 41,100 (36,300 to 41,200) | 38,100 (38,000 to 39,900) | 7% fewer, within the range |
| `drop --closed-loop --connections 2048`, committed/s | 120,900 (117,400 to 127,900) | 121,100 (101,500 to 132,000) | within the range |
| 300,000 `SET`s through `redis-cli --pipe`, in seconds | 1.79 and 1.68 | 2.24 (2.09 to 2.33) | 29% longer |

One timing of the `SET`s at `dffd4bf` was not kept.

The last comparison, on a third such machine, was with `82919f8`, which has all of the fixes.

| load | `dffd4bf` | `82919f8` | change |
|---|---|---|---|
| `peak --closed-loop --async --connections 3072`, committed/s | 59,100 (56,700 to 63,700) | 57,100 (53,800 to 58,900) | 3% fewer, within the range |
| `peak --closed-loop --multiplex --connections 1024`, committed/s | 36,000 (34,100 to 41,900) | 38,400 (37,700 to 38,700) | within the range |
| `drop --closed-loop --connections 2048`, committed/s | 124,900 (119,500 to 145,200) | 121,500 (116,200 to 135,400) | 3% fewer, within the range |
| 300,000 `SET`s through `redis-cli --pipe`, in seconds | 1.73 (1.60 to 1.83) | 2.27 (2.27 to 2.33) | 31% longer |

The host kept the machine waiting for its processors in the first two runs of `dffd4bf`, so those medians flatter the fixes. In the third pair of runs, which hardly waited, the three rates were 7%, 8% and 7% lower.

Each bug's entry in the [journal](../README.md) has the cost of its own fix, which for faults, wrong clocks and hot keys can be far more than this.

## The aims

| aim | reached |
|---|---|
| `peak` with `ASYNC` at 4.5 times PostgreSQL's rate | **Missed.** It held 4 times, in one run. At 4.5 and 4.25 times the read p99 was 5.1 and 7.4 ms. |
| `peak` with reads pipelined at 3 times | Held in three runs of three, but they took only 12 or 13 s. One run of 60 s at that rate **missed** (Intel). |
| `peak` with no pipelining at 2 times | Held in three runs of three, but they took only 7 to 17 s. One run of 60 s at that rate held too (Intel). |
| `swap` for 0.5 of PostgreSQL's CPU | **Missed:** 0.55, 0.58 and 0.55. |
| `drop` at 11 times | **Missed.** It held 8 times, in one run. At 11 times it kept the rate, with a p99 of 72 ms. It was not run on 20 cores. |
| a node's return keeps the budget | **Missed.** It breaks it in five to twelve of the following seconds. |
| twice the workers give 1.8 times the rate, up to eight | Over 2 from one worker to two (Intel). **Missed** from there on, when it was last measured. |
| an idle node takes under 1% of a core | Barely: 0.86% and 1.00%, where `74021df` took 1.32% and 1.24% (Intel). |
| 15,000 a second with data larger than memory | **Missed.** See [below](#data-on-disk). |

## peak

Each run offers a multiple of that round's PostgreSQL rate. The multiple was lowered after a miss, so the highest rate within budget may lie between two rows. Bold figures are over budget.

| | round | multiple | seconds | committed/s | trade p99, ms | read p99, ms | CPU µs a commit |
|---|---|---|---|---|---|---|---|
| PostgreSQL's `swap` | 1, 2, 3 | | 12 | 12,405; 12,887; 12,349 | 6.2; 5.8; 6.3 | | 849; 818; 855 |
| `ASYNC` | 1 | 4.5 | 60 | 55,800 | 11.7 | **5.1** | 204 |
| | 2 | 4.25 | 60 | 54,700 | 21.2 | **7.4** | 206 |
| | 3 | 4 | 60 | 49,400 | 6.8 | 2.7 | 224 |
| `779f5c6`, offered the same | 1, 2, 3 | | 5 | 49,300; 54,900; 49,600 | **1,012; 26.9; 46.8** | **971; 13.4; 23.4** | 196; 179; 191 |
| reads pipelined | 1, 2, 3 | 3 | 13; 12; 12 | 37,200; 38,700; 37,100 | 6.1; 7.3; 6.4 | 3.8; 4.7; 3.5 | 294; 286; 298 |
| no pipelining, plain IDs | 1, 2, 3 | 2 | 7; 10; 17 | 24,800; 25,700; 24,700 | 6.0; 7.3; 7.7 | 2.2; 2.7; 3.0 | 412; 407; 425 |

The last two rows were cut short for want of machine time. A short run meets few flushes and compactions, so it flatters the tail.
In single runs of 60 s (Intel), 25,000 a second with no pipelining had p99s of 5.3 and 1.4 ms, and 37,000 with reads pipelined had 8.7 and **9.9**.
For 60 s, `fa93d59` held 33,200 to 36,700 a second with reads pipelined, in three runs of three. With no pipelining it held 20,400 and 22,600, and missed 22,200 on a disturbed host.

Busy workers [poll](../../docs/reference/configuration.md#cores), so 10 to 11 cores are in use at all of these rates, which inflates the CPU for a commit. With no limit on latency (5 s, 3,072 `ASYNC` callers) it is lower:

| committed/s (CPU µs) | round 1 | round 2 | round 3 |
|---|---|---|---|
| `779f5c6` | 75,400 (134) | 70,400 (143) | 74,900 (133) |
| `1e0e825` | 77,300 (144) | 89,100 (128) | 94,000 (123) |

On another machine of that kind, the median was 127 µs at `fa93d59` and 140 at `8c8665a`. [The journal](background-work.md#the-lower-ceiling) says what had been lost, and how it was found.

## swap

These runs had 320 workers and no pipelining, for 8 s. Tallyport's client reads both inventories and sends them back under guards, where PostgreSQL runs a stored procedure.

| | round 1 | round 2 | round 3 |
|---|---|---|---|
| committed/s | 24,600 | 24,000 | 24,400 |
| p99, ms | 16.2 | 17.7 | 22.1 |
| CPU µs | 466 | 475 | 466 |

[Earlier measurements](first-measurements.md#swap) compare PostgreSQL with FoundationDB, Redis, etcd and Ignite.

## drop

These runs took 60 s, with `ASYNC`. Each committed all that it was offered.

| round | multiple | committed/s | p99, ms | CPU µs |
|---|---|---|---|---|
| 1 | 11 | 136,500 | **72** | 83 |
| 2 | 9.5 | 122,400 | **291** | 93 |
| 3 | 8 | 98,800 | 11.0 | 116 |

`8c8665a` had a p99 of 179 to 3,293 ms at 115,000 a second. The limit is [the core that the log and the engine share](background-work.md#what-limits-drop), which is full from about 100,000 a second.
[Hot keys](../../docs/learn/hot-keys.md) says what each pattern of purchase can sustain.

## Losing a node

One node was killed under `peak` with `ASYNC` at 30,000 a second, and started again 6 s later (Intel, with the files in memory). The answers of these runs were not recorded as checked.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| longest wait for a commit on the hottest key, ms | 81 | 98 | 242 |
| p99 in the second of the death, trades / reads, ms | 122 / 105 | 116 / 95 | 289 / 268 |
| p99 two seconds later | 6.1 / 2.7 | 8.2 / 3.2 | 5.7 / 2.1 |
| seconds over budget, of the 16 after its return | 12 | 10 | 5 |
| the worst of those, trades / reads, ms | 41 / 31 | 75 / 55 | 317 / 256 |

A killed process is [noticed at once](refused-connections.md). A machine that loses power costs an election timeout of about a second as well, and was not measured at these rates.
[The journal](background-work.md#a-nodes-return) has what is known of the return.

## Cores

These are closed-loop runs of `peak` with `ASYNC`, of 4 or 5 s. With eight workers the generator had only five cores, and the cause of that fall was not established.

| workers (cores) a node | 1 (2) | 2 (3) | 3 (4) | 4 (5) | 6 (8) | 8 (9) |
|---|---|---|---|---|---|---|
| committed/s (Intel, files in memory) | 34,600; 28,900 | 75,200; 60,000 | 92,900; 81,700 | | | |
| committed/s at `fa93d59` | 37,300 | 65,900 | 84,000 | 104,000 | 131,300 | 91,400 |
| CPU µs a commit at `fa93d59` | 106 | 112 | 128 | 137 | 163 | 263 |

The first row had 1,024 callers for each worker, so its larger nodes also had more to batch.

## Overload

[The journal](pressure.md) has five-minute surges, and runs on 9 and 22 machines. [Scaling](../../docs/scaling.md) has other runs on many machines.

## Data on disk

- When [wallets and inventories do not fit in memory](heads-and-fields.md), a trade takes two or three reads from files and 15,000/s is sustained, but **the read budget is missed from about 9,000/s.**
- [Receipts](receipt-order.md) whose IDs end in a UUIDv7 cost the engine about as much after 120 million as after 40. With other IDs they get dearer as they pile up.
- [Endurance](endurance.md) has the runs of half an hour.

## What the new seams and the snapshot answers cost

`95f5c6ea` commits about 4 to 5% less than `fd0a86f8` in closed-loop `peak`. The two took turns four times on an otherwise idle 32-core AMD EPYC, and `95f5c6ea` lost every pair.
Every run was over its latency budget, so these are ceilings and not sustained rates. The change that costs it has not been found; the simulator counts only 0.5% more instructions.

| committed/s | `fd0a86f8` | `95f5c6ea` | medians |
|---|---|---|---|
| `ASYNC`, 3,072 callers | 62,655; 68,778; 65,144; 90,419 | 61,489; 63,938; 63,356; 72,244 | 66,961 and 63,647 |
| multiplexed, 1,024 callers | 38,693; 38,646; 39,176; 43,617 | 36,633; 38,043; 37,034; 41,073 | 38,935 and 37,539 |

## Read batches and the market, at `2fd96b1b`

Three pairs ran in turn on an idle 32-core AMD EPYC, both built by `make unprofiled`, with closed loops that were all over budget. They show no clear gain, since the old build itself sped up by a quarter meanwhile, which favours whichever runs second.

| committed/s | `fd0a86f8` | `2fd96b1b` |
|---|---|---|
| `ASYNC`, 3,072 callers | 47,618; 51,198; 61,192 | 43,861; 61,769; 81,369 |
| multiplexed, 1,024 callers | 35,108; 36,006; 43,069 | 33,173; 42,656; 41,631 |

| 512 buyers | Redis 7.0 with `appendfsync always` | `2fd96b1b` | ratio of medians |
|---|---|---|--:|
| 200 markets | 15,557; 16,062; 15,156 | 25,801; 31,412; 28,029 | 1.80 |
| one market | 18,437; 20,317; 21,327 | 9,267; 9,488; 8,815 | 0.46 |

## Release 0.2.0 against `fd0a86f8`

**Twice the trades was missed, and so was every required figure that was compared, except that for `SET` and `INCR`.** The ceiling with `ASYNC` rose by a tenth to a half. No rate within budget rose, and some fell.

`fd0a86f8` and `582a540b` took turns three times on a 32-core AMD EPYC, the old build first, both built by `make unprofiled` and each with its own generator. Every workload's check asked about every ID, and passed.
The host grew calmer, which favours the new build a little: in the six runs of six or seven minutes, the cores waited for it for 175, 48, 31, 35, 2 and 3 seconds in all. The third pair is therefore the best evidence.
`dfa01fd` was not run, for lack of time. Only the next table has runs of 60 seconds. Each build began at 49,000, and then went down by 9,000 after a miss or up by 7,000 after a success.

| `peak` with `ASYNC` | offered | committed | p99 of trades / reads, ms | CPU µs | verdict |
|---|--:|--:|--:|--:|---|
| `fd0a86f8` | 49,000 | 41,600 | 3,015 / 3,015 | 260 | void |
| `582a540b` | 49,000 | 48,100 | 3,015 / 3,015 | 226 | over |
| `fd0a86f8` | 40,000 | 39,900 | 9.4 / 4.0 | 278 | held |
| `582a540b` | 40,000 | 40,000 | 15.9 / 6.3 | 271 | over |
| `fd0a86f8` | 47,000 | 47,000 | 16.6 / 7.4 | 240 | over |
| `582a540b` | 31,000 | 31,000 | 7.7 / 2.9 | 345 | held |

So the best rates that held are 40,000 and 31,000, a ratio of 0.78 where 1.5 was required. That rests on one run each and on wide steps, so it shows no gain but does not prove a loss. Why the new build's clients waited 3 seconds at 49,000 is not known.
The 49,000 that `fd0a86f8` once held was with `make build`, on a host where PostgreSQL gave 13,400. Here PostgreSQL gave 10,252, 11,310 and 11,579.

The rest is in thousands a second. A rate within budget is the highest step that held for 3 seconds, and the steps are in brackets. Closed loops lasted 5 to 8 seconds.

| | `fd0a86f8` | `582a540b` | ratio of medians | required |
|---|---|---|--:|--:|
| `ASYNC`, within budget (28, 42, 49, 56) | 28; 42; 49 | 28; 28; 49 | 0.67 | 1.5 |
| reads pipelined, within budget (27, 33, 39) | 27; 33; 39 | 27; 33; 27 | 0.82 | 1.4 |
| no pipelining, within budget (20, 25, 30) | 20; 20; 25 | 20; 20; 20 | 1.00 | 1.4 |
| `ASYNC`, closed loop | 55.8; 56.6; 61.7 | 69.2; 86.4; 68.5 | 1.22 | |
| its CPU for a trade, in µs | 197; 192; 178 | 160; 130; 159 | 0.83 | 0.7 |
| multiplexed, closed loop | 35.7; 37.4; 38.3 | 37.7; 37.2; 36.8 | 0.99 | |
| reads pipelined, closed loop | 36.4; 29.7; 37.0 | 34.7; 36.0; 36.5 | 0.99 | |
| no pipelining, closed loop | 25.1; 26.7; 27.7 | 30.7; 26.2; 27.2 | 1.02 | |
| 3 × 8 cores | 93.2; 116.1; 99.9 | 102.5; 106.2; 105.7 | 1.06 | |
| the same over its own 3 × 4 | 1.77 | 1.53 | | 1.75 |
| 6 × 4 cores | 80.8; 87.9; 97.5 | 83.1; 96.7; 90.2 | 1.03 | |
| the same over its own 3 × 4 | 1.55 | 1.30 | | 1.75 |
| `drop`, within budget (70, 95, 120, 145) | 145; 120; 145 | 120; 145; 145 | 1.00 | 1.4 |
| `drop`, closed loop | 132; 133; 188 | 138; 209; 169 | 1.27 | |
| the real configuration, within budget (4, 8, 14) | 8; 8; 8 | 4; 4; 8 | 0.50 | 1.5 |
| the real configuration, closed loop | 15.2; 18.2; 17.2 | 13.9; 15.4; 18.9 | 0.90 | |
| the same with the data in memory | not run; 46.9; not run | 46.6; 42.8; not run | | |
| `SET`, 100,000 keys, 16 deep | 43; 50; 54 | 131; 137; 131 | 2.6 | 2.5 |
| `INCR`, the same | 44; 48; 58 | 151; 158; 145 | 3.1 | 2.5 |
| `SET`, 100,000 keys, 256 deep | 43; 52; 62 | 279; 282; 289 | 5.4 | 2.5 |
| `INCR`, the same | 56; 52; 62 | 259; 269; 278 | 4.8 | 2.5 |
| `SET`, ten million keys, 16 deep | 47; 49; 58 | 153; 171; 163 | 3.3 | 2.5 |
| `INCR`, the same | 41; 53; 61 | 147; 175; 159 | 3.0 | 2.5 |
| `SET`, ten million keys, 256 deep | 47; 50; 58 | 778; 889; 795 | 16 | 2.5 |
| `INCR`, the same | 36; 46; 59 | 755; 793; 751 | 16 | 2.5 |

- The steps exaggerate small differences. The new build missed 42,000 with a read p99 of 5.1 and 6.4 ms. In the real configuration (TLS, history, a backup, and five times as much data as memory), its read p99 at 8,000 was 5.9, 5.5 and 4.1 ms, against 4.0, 4.3 and 4.9.
- The ladder for `drop` was too short, since both builds reached its top.
- The ten million keys were only the range that was drawn from. They were not loaded first.
- Backup, restore and listing were timed only on the new build, so they have no ratio.

| 512 buyers | Redis with `appendfsync always` | `582a540b` | ratio of medians |
|---|---|---|--:|
| 200 markets | 10.6; 13.7; 14.4 | 25.9; 24.3; 29.2 | 1.89 |
| one market | 13.5; 19.8; 19.9 | 9.2; 9.5; 8.4 | 0.47 |

### An earlier try, on a disturbed host

`d1327855` was compared in the same way, with one ID in 50 looked up. The cores waited for the host for 665, 633, 504, 518, 89 and 21 seconds in runs of two or three minutes, and most open loops of the first two pairs were void.
In the third pair, with steps of 7 seconds, the old build held 35,000 but not 45,000, and the new one 55,000 but not 65,000. Its `drop` held 70,000, had a p99 of 31 ms at 95,000, and committed only 101,000 of 120,000. That cluster had already run `peak` for two minutes.

| closed loop, thousands a second | `fd0a86f8` | `d1327855` |
|---|---|---|
| `ASYNC`, 20 seconds | 35.9; 35.5; 52.0 | 39.6; 36.6; 57.2 |
| multiplexed, 10 seconds | 11.6; 19.3; 40.1 | 8.1; 18.6; 38.2 |
| `drop`, 12 seconds | 66.8; 78.3; 123.6 | 70.3; 85.8; 119.9 |

## `3175a147` against `fd0a86f8` and `dfa01fd`

**Conclusion.** The best rate that `peak` with `ASYNC` held for a minute rose from 49,000 to 64,000 a second, which is 1.31 times. **The required 1.5 was missed, and so was every other required ratio that was measured.** Other styles of client gained little, and the real configuration gained nothing.

### Method

The builds took turns three times on a 32-core AMD EPYC virtual machine that ran nothing else, the old one first. Each was optimised by its own `scripts/optimize`, and used its own generator. Three nodes had four cores each.
The host was calm: in the six runs of three to five minutes, the cores waited for it for 8.2, 1.6, 5.0, 1.4, 0.9 and 1.0 seconds in all. Most of that fell on the old build. Every check passed, with one ID in 20 looked up.

Time ran out before larger clusters, `drop`, the market, plain commands, Redis, backups and listing, so **none of those was measured.** [The earlier comparison](#release-020-against-fd0a86f8) has figures for them. The other styles of client ran only twice.

### A minute of `peak` with `ASYNC`

Each run had a fresh cluster. It offered more than the last if that had held, and less if not. Bold figures are over budget.

| build | round | offered | p99 of trades / reads, ms | CPU µs | verdict |
|---|--:|--:|--:|--:|---|
| `fd0a86f8` | 1 | 52,000 | 12.8 / **5.9** | 219 | over; the cores waited 7 s for the host |
| `fd0a86f8` | 1 | 40,000 | 6.3 / 2.4 | 277 | held |
| `3175a147` | 1 | 64,000 | 9.0 / 3.7 | 176 | held |
| `3175a147` | 1 | 76,000 | 10.5 / **5.1** | 149 | over |
| `fd0a86f8` | 2 | 46,000 | 8.1 / 3.2 | 247 | held |
| `fd0a86f8` | 2 | 52,000 | 11.6 / **5.2** | 218 | over |
| `3175a147` | 2 | 70,000 | **25.6** / **12.4** | 161 | over |
| `3175a147` | 2 | 64,000 | 8.6 / 3.8 | 176 | held |
| `fd0a86f8` | 3 | 49,000 | 6.7 / 2.6 | 228 | held |
| `3175a147` | 3 | 67,000 | 12.4 / **6.0** | 169 | over |

Runs differ by more than neighbouring rates do: 76,000 nearly held, and 70,000 was far over, for a reason that was not traced. The old build's misses were narrow, and it was never offered more than 52,000. So the ratio is rough.

### The rest

Rates are in thousands a second. A rate within budget is the highest step that held for 3 seconds, and the steps are in brackets. Closed loops lasted 4 to 8 seconds.

| | `fd0a86f8` | `3175a147` | ratio of medians | required |
|---|---|---|--:|--:|
| `ASYNC`, closed loop | 87.6; 91.0; 83.3 | 96.3; 100.1; 94.8 | 1.10 | |
| its CPU for a trade, in µs | 129; 124; 136 | 118; 114; 120 | 0.91 | 0.7 |
| reads pipelined, within budget (27, 33, 39, 46, 54) | 46; 39 | 46; 39 | 1.00 | 1.4 |
| no pipelining, within budget (20, 25, 30, 36) | 20; 25 | 30; 30 | 1.33 | 1.4 |
| multiplexed, closed loop | 43.0; 47.2 | 43.0; 43.3 | 0.96 | |
| reads pipelined, closed loop | 47.2; 48.6 | 49.4; 48.1 | 1.02 | |
| no pipelining, closed loop | 34.3; 32.0 | 34.5; 38.0 | 1.09 | |
| the real configuration, within budget (5, 8, 11, 15) | 8; 8; 8 | 8; 5; 5 | 0.63 | 1.5 |
| its read p99 at 8,000, in ms | 4.0; 3.3; 4.3 | 3.1; 5.1; just over 5.0 | | |
| its read p99 at 11,000, in ms | 6.6; 5.4; 6.5 | 5.6; 5.2; 6.5 | | |
| the real configuration, closed loop | 20.1; 18.4; 18.6 | 18.4; 19.4; 17.7 | 0.99 | |

The real configuration has TLS, history, a backup, and five times as much data as memory. This is the second comparison in which the new build missed 8,000 twice where the old one never did.
The cause is not known. The kernel's read-ahead was suspected. It [does waste bytes](read-ahead.md), but turning it off for lookups changed no rate that could be measured.

PostgreSQL's `swap` gave 12,882, 13,297 and 12,706 a second from 64 connections, in the same rounds.

`dfa01fd` has no profile, no `ASYNC` and no closed loop for `peak`. With reads pipelined, for 3 seconds just after its load, it held neither rate that it was offered. Its read p99 was 8.6, 6.8 and 6.9 ms at 15,000 a second, and 10.0, 10.6 and 11.8 ms at 21,000.
The later builds' ladders came after ten seconds of other traffic, so that understates it.
