# `3175a147` against `fd0a86f8` and `dfa01fd`

**Conclusion.** The best rate that `peak` with `ASYNC` held for a minute rose from 49,000 to 64,000 a second, which is 1.31 times. **The required 1.5 was missed, and so was every other required ratio that was measured.** Other styles of client gained little, and the real configuration gained nothing.

## Method

The builds took turns three times on a 32-core AMD EPYC virtual machine that ran nothing else, the old one first. Each was optimised by its own `scripts/optimize`, and used its own generator. Three nodes had four cores each.
The host was calm: in the six runs of three to five minutes, the cores waited for it for 8.2, 1.6, 5.0, 1.4, 0.9 and 1.0 seconds in all. Most of that fell on the old build. Every check passed, with one ID in 20 looked up.

Time ran out before larger clusters, `drop`, the market, plain commands, Redis, backups and listing, so **none of those was measured.** [The earlier comparison](performance-runs.md#release-020-against-fd0a86f8) has their latest figures. The other styles of client ran only twice.

## A minute of `peak` with `ASYNC`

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

## The rest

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
