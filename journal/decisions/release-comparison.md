# Each release against the last

[0.3.0](#030-against-b6749427-and-the-baseline) comes first. [0.2.0](#020-against-fd0a86f8) follows it.

## 0.3.0 against `b6749427` and the baseline

**Conclusion.** At its ceiling 0.3.0 commits 2.24 times as many trades as `b6749427`, for 0.45 of the CPU, and four times as many as the [baseline](baseline.md), `dfa01fd`. The prototype commits 2.3 times as many again.
It held 85,000 a second for a minute, where `b6749427` held 39,000 and just missed 41,000. **Stock clients on shared connections, pipelined writes, two of the four other shapes, six small nodes, one market and cold wallets missed their marks.** Only the step from 3 × 2 to 3 × 4 cores reached its aim.

### How it was measured

The new build was `40a2c6679`. Later changes to links, to relaying and to the settling of a dead coordinator's attempts were not timed. It and `b6749427` both had thin LTO, 16 units of code and no compiler's profile. The baseline and the prototype had their own release profiles.
They took turns in three rounds of ten minutes, the old build first, on a 32-core AMD EPYC virtual machine that ran nothing else. Three nodes had four cores each, with default settings, and the generator had 12 others. [Performance](../../docs/performance.md#reproducing-it) has the commands.

`b6749427` made the load and checked the answers, with one ID in 20, except that the baseline and `market` used their own builds' generators. Every check passed, and no run was void. `scripts/shapes` checks errors and coins only, and Redis's replies were not checked.
Cells list the three rounds in order, and a ratio is the median of the rounds' ratios. The host was mostly calm:

| seconds for which the 32 cores together waited for the host | round 1 | round 2 | round 3 |
|---|--:|--:|--:|
| the ceilings | 0.6 | 0.8 | 8.1 |
| the old build's minute and `drop` | 1.9 | 0.6 | 1.1 |
| the new build's minute and `drop` | 6.0 | 2.3 | 3.9 |
| twelve light nodes, and nodes of two cores | 0.3 | 0.4 | 0.5 |
| stock clients and shapes | 0.4 | 0.2 | 1.0 |
| `swap`, `market` and the peers | 1.2 | 0.4 | 15.7 |
| cold wallets and the weak node, once | | | 25.6 |

### The required figures

| over `b6749427`, unless it says otherwise | required | aim | rounds | median | verdict |
|---|--:|--:|---|--:|---|
| the ceiling with `ASYNC` | 2 | 4 | 2.21; 2.26; 2.24 | 2.24 | met |
| the best minute within budget | 2 | 4 | 85,000 over 39,000 | 2.18 | met, by one run of each |
| CPU for a trade at the ceiling | 0.5 | 0.25 | 0.46; 0.43; 0.45 | 0.45 | met |
| that of the log's and the engine's threads | 0.55 | 0.3 | 0.51; 0.42; 0.48 | 0.48 | met, in runs of 15 seconds |
| CPU on twelve light nodes | 0.4 | 0.15 | 0.38; 0.43; 0.37 | 0.38 | met in two rounds of three |
| CPU with plain connections | 0.6 | 0.35 | 0.55; 0.57; 0.54 | 0.55 | met |
| CPU with shared connections | 0.6 | 0.35 | 0.69; 0.66; 0.60 | 0.66 | **missed** |
| 3 × 4 cores over its own 3 × 2 | 1.7 | 1.9 | 2.34; 2.50; 2.41 | 2.41 | met, with three times the workers |
| 6 × 2 cores over its own 3 × 2 | 1.7 | 1.9 | 1.47; 1.23; 1.34 | 1.34 | **missed** |
| `drop` within budget | 1.5 | 3 | 2.82; 1.72; 1.32 | 1.72 | met in two rounds of three |
| CPU for pipelined `GET` | 0.6 | 0.35 | 0.73; 0.60; 0.60 | 0.60 | at the mark |
| for `SET` | 0.6 | 0.35 | 0.64; 0.74; 0.65 | 0.65 | **missed** |
| for `SET` with `EX` | 0.6 | 0.35 | 0.65; 0.60; 0.63 | 0.63 | **missed** |
| for `MULTI` | 0.6 | 0.35 | 0.61; 0.70; 0.68 | 0.68 | **missed** |
| for `sets-and-expiries` | 0.65 | | 0.55; 0.48; 0.58 | 0.55 | met |
| for `crafting` | 0.65 | | 0.53; 0.48; 0.51 | 0.51 | met |
| for `json-blocks` | 0.65 | | 0.70; 0.66; 0.85 | 0.70 | **missed** |
| for `wide-hashes` | 0.65 | | 0.69; 0.72; 0.71 | 0.71 | **missed** |
| one script on 200 markets, over Redis | 1 | 3 | 1.75; 1.83; 1.58 | 1.75 | met |
| on one market | 0.5 | 1 | 0.46; 0.44; 0.32 | 0.44 | **missed** |
| the ceiling when wallets do not fit | 2.5 | 4 | 20,139 over 10,664 | 1.89 | **missed**, in one pair |
| a weak node of nine: the p99 over that before | 2 | | 27 ms over 21 | 1.3 | met in one run, with no failure and 5 changes of leader |

The restore was to run last, and no time was left. [An earlier build](where-the-time-goes.md#four-hundred-machines-on-the-grid) gave 27 times.
[The time of a trade](time-of-a-trade.md#what-stands-in-the-way), [stock clients](stock-clients.md), [six nodes](turn-cost.md#six-nodes-of-two-cores), [scripts](script-cost.md#what-is-left) and [storage](storage-figures.md) say what stands in the way. The ratios for stock clients and for one market are worse here than in those entries, which had fewer cores.

### The ceiling, by kind of thread

These are closed loops of 4,096 callers with `ASYNC` for 15 seconds. The baseline has neither `ASYNC` nor a closed loop for `peak`, so it was offered 40,000 a second for 7 seconds on 512 connections, with its nodes sharing the 12 cores as its scripts have them.
Each thread's part comes from its ticks in `/proc`. The engine's column has all storage threads but the log's.

| build | trades a second | p99 of trades / reads, ms | µs a trade | workers | log | engine | failed or slow |
|---|--:|--:|--:|--:|--:|--:|--:|
| `dfa01fd` | 33,926 | 1,221 / 110 | 311.6 | 224.9 | 20.7 | 65.1 | 0 |
| | 35,297 | 926 / 73 | 300.9 | 211.2 | 19.6 | 69.2 | 0 |
| | 35,146 | 930 / 64 | 296.9 | 223.9 | 19.8 | 52.5 | 0 |
| `b6749427` | 61,675 | 87.6 / 58.6 | 179.8 | 144.4 | 14.0 | 18.8 | 2 |
| | 62,486 | 86.0 / 64.0 | 183.9 | 143.7 | 15.1 | 22.6 | 668 |
| | 58,002 | 88.1 / 64.3 | 196.6 | 155.8 | 15.6 | 22.8 | 1,209 |
| 0.3.0 | 136,067 | 35.6 / 12.1 | 82.6 | 65.8 | 5.2 | 11.4 | 0 |
| | 141,297 | 36.4 / 11.9 | 79.4 | 63.4 | 4.9 | 10.8 | 0 |
| | 129,722 | 29.4 / 12.7 | 87.7 | 69.0 | 5.5 | 12.9 | 0 |
| the prototype | 314,102 | 8.0 / 6.6 | 29.9 | 27.1 | 2.7 | 0.1 | 0 |
| | 324,557 | 8.0 / 6.4 | 29.0 | 26.1 | 2.8 | 0.1 | 0 |
| | 289,589 | 10.6 / 7.7 | 32.5 | 29.5 | 2.9 | 0.1 | 0 |

So a trade costs 2.7 times the prototype's, and about three quarters of the gap is in the workers.

### A minute within budget

The rule was fixed beforehand. In the first round, probes of five seconds stepped down from 0.8 of the ceiling until one held, and the minute ran just below that. Each later minute offered more if the last had held, and less if not. Bold figures are over budget.

| build | run | offered | committed | p99 of trades / reads, ms | µs a trade | failed or slow |
|---|---|--:|--:|--:|--:|--:|
| `b6749427` | probe | 49,340 | 49,079 | 13.5 / **6.6** | 212 | 0 |
| | probe | 43,172 | 43,173 | 10.6 / 4.7 | 267 | 0 |
| | minute 1 | 41,000 | 40,995 | 11.3 / **5.1** | 270 | 0 |
| | minute 2 | 35,000 | 34,987 | 8.4 / 3.5 | 309 | 0 |
| | minute 3 | 39,000 | 39,022 | 10.0 / 4.2 | 281 | 0 |
| 0.3.0 | probe | 108,853 | 91,980 | **3,015** / **3,097** | 113 | 311,707 |
| | probe | 95,246 | 85,161 | **3,031** / **3,064** | 122 | 165,220 |
| | probe | 81,640 | 89,991 | **2,261** / **1,810** | 116 | 13,394 |
| | probe | 68,033 | 68,150 | 8.4 / 3.3 | 150 | 0 |
| | minute 1 | 63,000 | 62,948 | 7.3 / 2.6 | 167 | 0 |
| | minute 2 | 75,000 | 75,007 | 8.5 / 3.1 | 143 | 0 |
| | minute 3 | 85,000 | 84,974 | 9.5 / 3.9 | 128 | 0 |

- **The new build's first three probes collapsed, and the cause was not traced.** They followed the load and each other on one cluster, whose cores were busy. It committed about 90,000 a second, or two thirds of its closed loop. The third probe failed at a rate that a fresh cluster later held for a minute. The old build bore 0.8 of its own ceiling without a failure.
- **A wrong guess** was that 110,000 to 125,000 would hold. The staircase began low after those probes and never met a miss, so 85,000 is a lower bound.
- `b6749427` is published as holding 61,000, which was with a compiler's profile and on another machine. Here that was its ceiling. Against that figure the ratio would be 1.39.
- The baseline held 6,000 a second for six seconds in each round, with p99s of 6.3 / 3.9, 6.7 / 4.5 and 6.1 / 3.6 ms, at 1,317, 1,279 and 1,332 µs a trade.

### The drop

After a closed loop of three seconds, steps of three seconds went down from 0.95 of its rate until one held. Rates are in thousands a second, and brackets hold the p99 in ms. Steps with a p99 of over a second did not keep up.

| build | closed loop | its µs | steps offered |
|---|--:|--:|---|
| `b6749427` | 148 (311) | 76.6 | **141 (1,401)**; **126 (68.1)**; **111 (182)**; 96 (9.8) |
| | 196 (230) | 58.2 | **186 (1,819)**; **166 (1,434)**; **147 (57.6)**; 127 (9.1) |
| | 147 (823) | 76.1 | **140 (2,007)**; **125 (26.9)**; 111 (18.6) |
| 0.3.0 | 361 (30.7) | 31.4 | **343 (2,441)**; **307 (2,081)**; 271 (21.6) |
| | 290 (37.6) | 39.5 | **276 (1,180)**; **247 (2,007)**; 218 (22.4) |
| | 294 (34.3) | 38.6 | **279 (35.6)**; **250 (42.2)**; **220 (30.2)**; **191 (26.0)**; 147 (17.5) |

### The other runs

The shapes ran four at a time, each on eight cores of its own, with one worker a node for two seconds.

| | `b6749427` | 0.3.0 |
|---|---|---|
| twelve light nodes: µs | 1,676; 1,681; 1,692 | 644; 726; 627 |
| their p99 of trades / reads, ms | **48 / 22**; **54 / 25**; **49 / 22** | 18.9 / 4.8; 18.7 / 4.8; 18.8 / 4.8 |
| 1,024 plain connections: a second | 41,885; 41,214; 38,220 | 68,785; 68,963; 67,634 |
| µs | 263; 254; 273 | 146; 145; 148 |
| 4,096 callers on shared connections: a second | 58,740; 60,228; 53,963 | 85,143; 91,417; 86,468 |
| µs | 194; 190; 207 | 133; 124; 125 |
| 3 × 2 cores: a second | | 58,043; 56,540; 53,796 |
| µs, with four cores busy | | 68; 70; 74 |
| 6 × 2 cores: a second | | 85,314; 69,707; 72,311 |
| µs, with 7.4 cores busy | | 87; 105; 103 |
| `get`: µs | 4.7; 4.2; 4.8 | 3.4; 2.5; 2.9 |
| `set` | 41.9; 35.1; 39.3 | 26.9; 26.0; 25.6 |
| `set-ex` | 50.9; 49.2; 52.6 | 33.2; 29.3; 33.1 |
| `multi` | 250; 237; 235 | 154; 166; 160 |
| `sets-and-expiries` | 175; 202; 166 | 97; 96; 96 |
| `crafting` | 241; 261; 212 | 128; 126; 108 |
| `json-blocks` | 332; 342; 357 | 233; 226; 303 |
| `wide-hashes` | 885; 823; 885 | 612; 595; 629 |

### The peers

PostgreSQL had one copy and 64 connections, and each Tallyport had 128 with no pipelining. Neither number was tuned. Redis had one copy with `appendfsync always`, and both sides of `market` had 512 buyers.

| | a second | p99, ms | µs |
|---|---|---|---|
| `swap`: PostgreSQL | 12,374; 13,011; 11,678 | 6.5; 6.2; 6.8 | 858; 817; 901 |
| `dfa01fd` | 11,424; 11,616; 10,200 | 12.5; 14.1; 19.2 | 845; 833; 919 |
| `b6749427` | 13,865; 13,779; 11,843 | 9.7; 11.6; 14.5 | 793; 791; 901 |
| 0.3.0 | 15,758; 15,803; 15,165 | 12.1; 10.2; 13.8 | 669; 666; 691 |
| 200 markets: Redis | 14,706; 14,310; 14,680 | 61; 59; 59 | |
| 0.3.0, with `--one-script` | 25,751; 26,202; 23,172 | 37; 30; 38 | 372; 372; 421 |
| 0.3.0, without it | 29,085; 28,039; 27,166 | 32; 31; 35 | 340; 350; 362 |
| one market: Redis | 19,968; 20,064; 19,841 | 83; 86; 44 | |
| 0.3.0, with `--one-script` | 9,249; 8,742; 6,400 | 64; 71; 101 | 504; 515; 703 |
| 0.3.0, without it | 9,678; 8,939; 10,331 | 71; 70; 58 | 473; 517; 433 |

## 0.2.0 against `fd0a86f8`

**Conclusion.** The new build commits 1.2 times as many trades in a closed loop, with 0.83 of the CPU for each. Listing reached its required ratio in both comparisons, and so did `SET` and `INCR` at 256 deep. At 16 deep they reached it in three cases of four, and then in one. **No other required ratio was reached.**
With `ASYNC` it held 61,000 trades a second for a minute, in its only run at that rate. It held five of its nine minutes in all, and missed at 46,000, 52,000, 58,000 and 64,000 on a disturbed host. Its best rate is still not known: the first comparison never offered enough, and the second had no calm host.

### Method

There were two comparisons, the first of `b0d99276` and [the second](#the-second-comparison) of `11d591bc`. Those commits differ only in `recover`, so both count as the new build. The sections between the required ratios and the second comparison describe the first.

The builds took turns three times on a 32-core AMD EPYC virtual machine that ran nothing else, the old one first. Each was optimised by its own `scripts/optimize`, and used its own generator. Three nodes had four cores each, unless a row says otherwise.
Every check passed, with one ID in 20 looked up, and no run of the first comparison was void. `redis-benchmark` does not check the values in replies.

In the first comparison's six turns of about six minutes, the cores waited for the host for 55, 3.7, 2.1, 14, 1.7 and 2.0 seconds. So the old build's first round and the new build's second were disturbed, and both are counted.
Each turn had a time limit, and the lesser parts took turns to be last. A dash marks a round in which a part did not run, and the median of two runs is their mean.
PostgreSQL's `swap` gave 12,562 and 12,774 a second from 64 connections, in the last two rounds.

### The required ratios

Each ratio is taken within one comparison. Brackets hold the number of runs, old and new.

| | required | first comparison | second comparison | verdict |
|---|--:|--:|--:|---|
| `ASYNC`, within budget | 1.5 | 1.42 (3, 3) | 0.88 (6, 6) | not reached; neither ratio is reliable |
| reads pipelined, within budget | 1.4 | 1.30 (3, 3) | | missed |
| no pipelining, within budget | 1.4 | 1.08 (3, 3) | | missed |
| CPU for a trade at the ceiling | 0.7 | 0.83 (3, 3) | | missed |
| 3 × 8 cores over 3 × 4 | 1.75 | 1.50 (3 of the new) | | missed |
| 6 × 4 cores over 3 × 4 | 1.75 | 1.30 (3 of the new) | | missed |
| `drop`, within budget | 1.4 | 1.08 (2, 2) | 1.00 (1, 1) | missed |
| the real configuration, within budget | 1.5 | 1.13 (3, 3) | | missed |
| `SET` and `INCR`, 16 deep | 2.5 | 2.45 to 2.9 (2, 2) | 1.3 to 2.9 (1, 1) | met in three cases of four, and then in one |
| `SET` and `INCR`, 256 deep | 2.5 | 4.8 to 15 (2, 2) | 4.5 to 21 (1, 1) | met |
| a cold backup | 8 | 5.4 (3, 2) | 7.2 (1, 1) | missed |
| its restore | 2 | 1.14 (3, 2) | 1.7 (1, 1) | missed |
| `redis-cli --scan` | 3 | 6.9 (2, 3) | 6.6 (1, 1) | met |

### A minute of `peak` with `ASYNC`

Each run had a fresh cluster. It offered more than the build's last run if that had held, and less if not. Bold figures are over budget.

| build | round | offered | p99 of trades / reads, ms | CPU µs | verdict |
|---|--:|--:|--:|--:|---|
| `fd0a86f8` | 1 | 49,000 | **29.8** / **14.3** | 233 | over; the cores waited 27 s for the host |
| `b0d99276` | 1 | 49,000 | 7.7 / 3.1 | 230 | held |
| `fd0a86f8` | 2 | 43,000 | 7.1 / 2.8 | 260 | held |
| `b0d99276` | 2 | 55,000 | 8.3 / 3.4 | 203 | held |
| `fd0a86f8` | 3 | 46,000 | 24.4 / **10.0** | 244 | over |
| `b0d99276` | 3 | 61,000 | 9.2 / 3.8 | 185 | held |

The new build's staircase should have begun at 64,000, which [`3175a147` held twice](performance-runs.md#a-minute-of-peak-with-async). It began at the old build's 49,000 instead, and three steps did not reach a miss. So 61,000 is a lower bound, and no evidence of a loss.
The best rates that held here give a ratio of 1.42. That flatters the new build in one way, since `fd0a86f8` has held 49,000 in other comparisons. Against that figure the ratio is 1.24, and the required 1.5 would take 73,500.

### The other staircases

Each entry is the thousands offered a second, and then the p99 of trades and of reads in ms. Bold entries are over budget. A step lasted 4 seconds, or 15 in the real configuration, which has TLS, history, a backup, and five times as much data as memory.

| load | round | `fd0a86f8` | `b0d99276` |
|---|--:|---|---|
| reads pipelined | 1 | **42 (7.8 / 6.0)**; 38 (7.5 / 4.4); 40 (6.2 / 4.3) | 42 (6.6 / 3.5); 46 (7.1 / 4.3); 50 (6.1 / 4.0) |
| | 2 | 42 (7.0 / 4.6); **44 (7.7 / 6.2)**; 42 (6.8 / 4.9) | **54 (7.7 / 6.6)**; 52 (6.3 / 4.9); **54 (12.9 / 16.3)** |
| | 3 | **44 (8.4 / 6.2)**; **42 (7.8 / 5.3)**; 40 (6.2 / 4.4) | 52 (6.7 / 4.7); 54 (6.1 / 4.8); 56 (5.8 / 4.2) |
| no pipelining | 1 | **28 (14.1 / 10.3)**; 24 (22.4 / 4.8); **26 (7.8 / 6.0)** | 28 (7.4 / 3.4); **32 (9.9 / 31.0)**; **30 (8.2 / 5.9)** |
| | 2 | 24 (5.8 / 2.2); 26 (6.5 / 3.7); 28 (7.3 / 3.7) | **28 (18.9 / 18.8)**; **26 (15.1 / 6.6)**; 24 (6.4 / 3.1) |
| | 3 | **30 (11.6 / 9.2)**; **28 (10.4 / 8.5)**; 26 (11.1 / 4.8) | 26 (5.5 / 1.8); 28 (6.5 / 2.2); 30 (6.5 / 2.9) |
| the real configuration | 1 | **8 (11.4 / 5.9)**; 6 (7.3 / 3.6) | 8 (9.4 / 4.7); 10 (9.3 / 4.9) |
| | 2 | 7 (6.8 / 3.6); 8 (8.8 / 4.3) | **12 (15.4 / 8.4)**; **11 (11.6 / 6.3)** |
| | 3 | **9 (12.3 / 6.1)**; 8 (9.3 / 4.9) | **10 (11.1 / 6.1)**; 9 (8.3 / 4.4) |
| `drop`, which has no reads | 1 | 150 (13.7); **175 (31.5)**; **200 (2,081)** | 150 (9.2); 175 (20.5); 200 (24.7); **225 (2,073)** |
| | 3 | 150 (7.1); 175 (22.3); **200 (46.6)**; **225 (1,270)** | 150 (14.1); **175 (52.7)**; **200 (741)** |

The required ratios use the median of each round's best step that held. The new build's second round in the real configuration held no step, and counts as its worst. The best steps of all give 1.25 there.
The `drop` was better than the old build's in one round and worse in the other, so it shows no gain within budget.

### Closed loops and timings

Rates are in thousands a second. The loops with `ASYNC` on `peak` lasted 10 seconds, with 256 callers for each core and the generator on eight cores. The others lasted 3 to 5 seconds.

| | `fd0a86f8` | `b0d99276` | ratio of medians |
|---|---|---|--:|
| `ASYNC`, 3 × 4 cores | 61.5; 83.6; 74.3 | 98.4; 75.8; 89.3 | 1.20 |
| its CPU for a trade, in µs | 184; 136; 154 | 117; 151; 128 | 0.83 |
| 3 × 8 cores | 111.5; –; 122.5 | 133.8; 125.1; 151.8 | 1.14 |
| the same over that round's 3 × 4 | 1.81; –; 1.65 | 1.36; 1.65; 1.70 | |
| 6 × 4 cores | 98.7; –; 116.0 | 116.3; 97.5; 131.9 | 1.08 |
| the same over that round's 3 × 4 | 1.60; –; 1.56 | 1.18; 1.29; 1.48 | |
| multiplexed | 38.7; 48.6; 43.3 | 47.1; 45.3; 48.2 | 1.09 |
| reads pipelined | 42.2; 47.1; 42.7 | 51.7; 50.3; 53.4 | 1.21 |
| no pipelining | 29.6; 29.7; 33.3 | 34.6; 30.0; 36.5 | 1.16 |
| the real configuration | 15.2; 19.3; 17.7 | 19.5; 19.8; 18.2 | 1.10 |
| `drop` | 151.9; –; 185.2 | 205.8; –; 197.7 | 1.20 |
| `SET`, 100,000 keys, 16 deep | 55; 57; – | 143; 131; – | 2.45 |
| `INCR`, the same | 55; 56; – | 153; 137; – | 2.6 |
| `SET`, 100,000 keys, 256 deep | 56; 58; – | 296; 251; – | 4.8 |
| `INCR`, the same | 56; 58; – | 305; 245; – | 4.8 |
| `SET`, ten million keys, 16 deep | 53; 59; – | 166; 142; – | 2.8 |
| `INCR`, the same | 50; 56; – | 171; 136; – | 2.9 |
| `SET`, ten million keys, 256 deep | 54; 60; – | 865; 790; – | 15 |
| `INCR`, the same | 56; 58; – | 759; 720; – | 13 |
| a cold backup of 585 MiB, in seconds | 15.7; 14.2; 13.8 | 2.1; 3.2; – | 5.4 times as fast |
| its restore, in seconds | 3.7; 3.2; 3.1 | 2.6; 3.0; – | 1.14 times as fast |
| listing 200,000 keys, in seconds | –; 9.4; 8.5 | 1.3; 2.0; 1.2 | 6.9 times as fast |

On 24 cores, the new build's servers were 89 to 96% busy and its generator 40 to 50%, so the generator was not the limit. The CPU for a trade rose to between 144 and 177 µs on 3 × 8, and to between 161 and 219 on 6 × 4.
The ten million keys were only the range that was drawn from. They were not loaded first.

| `market`, 512 buyers | Redis with `appendfsync always` | `b0d99276` | ratio of medians |
|---|---|---|--:|
| 200 markets | –; 13.4; 14.9 | 29.1; 28.5; 33.0 | 2.06 |
| one market | –; 17.1; 20.0 | 10.4; 8.1; 9.4 | 0.51 |

### The second comparison

This one was meant to find each build's best rate with `ASYNC`, and **it failed to, because the host was disturbed throughout.** In its six turns of three to four minutes, the cores waited for the host for 28, 64, 23, 200, 141 and 44 seconds.
The method was the same. Every check passed, and one run of the old build was void.

Both builds had two runs of a minute in each round. Both staircases had steps of 6,000, which halved to 3,000 at the first reversal, and each began at the best rate held in earlier comparisons.

| build | round | offered | p99 of trades / reads, ms | CPU µs | the cores' wait for the host, s | verdict |
|---|--:|--:|--:|--:|--:|---|
| `fd0a86f8` | 1 | 49,000 | 10.2 / 4.0 | 233 | 12 | held |
| `fd0a86f8` | 1 | 55,000 | **62.2** / **24.1** | 207 | 11 | over |
| `11d591bc` | 1 | 64,000 | **2,408** / **2,474** | 176 | 42 | over; it committed 63,700 |
| `11d591bc` | 1 | 58,000 | 21.6 / **6.5** | 195 | 19 | over |
| `fd0a86f8` | 2 | 52,000 | 13.6 / **5.0** | 219 | 4 | just over |
| `fd0a86f8` | 2 | 49,000 | 16.6 / 4.8 | 228 | 10 | held |
| `11d591bc` | 2 | 52,000 | **1,753** / **1,876** | 209 | 103 | over; it committed 51,800 |
| `11d591bc` | 2 | 46,000 | **59.1** / **21.5** | 238 | 49 | over |
| `fd0a86f8` | 3 | 52,000 | **3,015** / **3,015** | 218 | 80 | void; it committed 50,400 |
| `fd0a86f8` | 3 | 49,000 | 25.0 / **9.2** | 228 | 52 | over |
| `11d591bc` | 3 | 40,000 | 11.8 / 3.2 | 271 | 33 | held |
| `11d591bc` | 3 | 43,000 | 6.8 / 2.0 | 254 | 10 | held |

The best rates that held are 43,000 for the new build and 49,000 for the old, a ratio of 0.88. The host is the likely cause: the cores waited 19 to 103 seconds in the new build's misses, and 10 to 12 in the runs that the old build held.
The old build failed in the same way when it waited 52 and 80 seconds, and the new build's CPU for a trade fits the first comparison's at each rate. That is no proof, since `11d591bc` never had a high rate on a calm host.
The staircase's rule was a mistake for such a host. It stepped down after every disturbed run, so the new build spent its calmest minute at 43,000. A rule fixed beforehand should repeat the rate when the cores have waited long.

The other parts ran once for each build. Rates are in thousands a second, and brackets hold the p99 in ms.

| | round | `fd0a86f8` | `11d591bc` | ratio |
|---|--:|---|---|--:|
| `drop`, offered | 1 | 150 (8.6); **175 (2,097)** | 150 (9.6); **175 (45.1)**; **200 (840)** | 1.00 |
| `drop`, closed loop | 1 | 171.1 | 178.5 | 1.04 |
| a cold backup of 585 MiB, in seconds | 1 | 15.9 | 2.2 | 7.2 times as fast |
| its restore, in seconds | 1 | 3.6 | 2.1 | 1.7 times as fast |
| `SET` and `INCR`, 100,000 keys, 16 deep | 2 | 55 and 55 | 98 and 73 | 1.8 and 1.3 |
| the same, 256 deep | 2 | 60 and 56 | 270 and 272 | 4.5 and 4.9 |
| `SET` and `INCR`, ten million keys, 16 deep | 2 | 60 and 55 | 109 and 158 | 1.8 and 2.9 |
| the same, 256 deep | 2 | 45 and 53 | 964 and 799 | 21 and 15 |
| listing 200,000 keys, in seconds | 2 | 9.9 | 1.5 | 6.6 times as fast |

During `SET` and `INCR`, the cores waited 8 seconds in the old build's 76, and 34 in the new build's 26. Redis listed its keys in 3.1 seconds both times. The peers ran in every round.

| | each round, in thousands a second |
|---|---|
| PostgreSQL's `swap` | 11.3 (7.1); 12.5 (5.9); 10.7 (8.1) |
| `market`, 200 markets, `11d591bc` | 28.5 (29.1); 25.0 (31.1); 31.8 (22.3) |
| the same on Redis | 14.6; 14.1; 15.2, so the ratio of medians is 1.95 |
| `market`, one market, `11d591bc` | 9.3 (209); 6.1 (387); 9.3 (167) |
| the same on Redis | 20.2; 20.2; 17.2, so the ratio of medians is 0.46 |
| Redis's `SET` and `INCR`, 100,000 keys, 16 deep | 263 and 298; 247 and 344; 385 and 386 |
| the same, 256 deep | 649 and 746; 575 and 691; 608 and 664 |
| Redis's `SET` and `INCR`, ten million keys, 16 deep | 296 and 276; 289 and 325; 293 and 332 |
| the same, 256 deep | 442 and 629; 471 and 621; 479 and 469 |

`dfa01fd`, the first release, was to run if its build and the time allowed, and it did not run. Building took 19 of the 41 minutes.

### A comparison whose runs were lost

`9d6712ad`, an earlier build, was also compared with `fd0a86f8` in three rounds. The runs were lost with a machine, and only these ratios of medians survive, so they cannot be checked. The new build's third run was on a badly disturbed host.

| | ratio of medians |
|---|---|
| `ASYNC`, closed loop | 1.24 |
| its CPU for a trade | 0.81 |
| 3 × 8 over 3 × 4, with the generator on eight cores | 1.42, or 142,000 over 100,000; the old build had 1.71 |
| 6 × 4 over 3 × 4 | 1.26, or 126,000 over 100,000; the old build had 1.46 |
| `drop` | 1.14 within budget, and 1.03 in a closed loop |
| `SET` and `INCR` | 2.6 to 2.9 at 16 deep, and 4.9 to 15 at 256; 1.2 to 7.7 in the disturbed run |
| a cold backup, and its restore | 5.7 and 1.3 |
| `redis-cli --scan` | 6.8 |
| `market` over Redis | 2.0 on 200 markets, and 0.47 on one |

`dfa01fd`, the first release, held none of 12,000, 6,000 and 3,000 trades a second within budget for 60 seconds. [Earlier comparisons](performance-runs.md) are kept in full.
