# The `market` workload

**Conclusion.** A sale is one `TXN`: clauses on the buyer's shard, and a script at the market's leader. On 12 cores, `2fd96b1b` [ran](performance-runs.md) at 1.8 times Redis's rate on 200 markets, and at 0.46 of it on one, where the targets are 1 and 0.5.
On four cores, one market at `4ea37df2` has about three quarters of Redis's rate.

**Why sellers are paid in credit.** A buyer cannot know whose lot is cheapest. A script that paid the seller's wallet would run [in the session](where-scripts-run.md), and all buyers would queue for the same lot.
Such a script made 134 to 285 commits a second on one hot key, with 32 callers.

**Rates.** Transactions a second from 512 buyers, of which 80% are purchases, in three alternating runs. All three nodes, built with the `quick` profile, shared two cores of a busy machine with their generator.
Redis 7.0.15 had the same two cores for its one copy, with `appendfsync always` (`scripts/market-on-redis`).

| | Tallyport | longest wait | Redis |
|---|--:|--:|--:|
| 200 markets | 2,414, 2,626, 2,794 | 1.2 s | 9,230, 10,099, 10,309 |
| one market | 3,078, 2,749, 2,396 | 2.3 s | 12,497, 12,814, 11,745 |

The profile is flat, and Luau's main loop is 1.5% of it. Paying in by one transaction and buying by a second (`--prepaid`) was a third slower here, where CPU is the limit. It may win where round trips are.

**One market, with a core for each node.** A release build of `4ea37df2` had one worker in each node, and its generator had a fourth core. Redis and its benchmark had the same four. The machine was busy, the runs took about 6 s, and their answers were not checked.

| in turn | first | second | third |
|---|--:|--:|--:|
| Tallyport | 12,607 | 9,108 | 11,602 |
| Redis | 14,973 | 16,033 | 12,626 |

That is no slower than 12 cores were, since the market's leader is one thread. With two workers in each node, Luau and its bindings took 21% of that thread, the kernel and the shard's own code 17% each, allocation 7%, and sorted sets 5%.
`make build` used to optimise scripts and sorted sets for size, because its training never ran this workload. It now does, and the gain has not been measured.
