# The `market` workload

**Conclusion.** A sale is one `TXN`: clauses on the buyer's shard, and a script at the market's leader. On two cores it runs at about a quarter of Redis's rate, and one hot market is about as fast as 200.
The targets are for 12 cores: Redis's rate on 200 markets, and half of it on one. They have not been measured there.

**Why sellers are paid in credit.** A buyer cannot know whose lot is cheapest. A script that paid the seller's wallet would run [in the session](where-scripts-run.md), and all buyers would queue for the same lot.
Such a script made 134 to 285 commits a second on one hot key, with 32 callers.

**Rates.** Transactions a second from 512 buyers, of which 80% are purchases, in three alternating runs. All three nodes, built with the `quick` profile, shared two cores of a busy machine with their generator.
Redis 7.0.15 had the same two cores for its one copy, with `appendfsync always` (`scripts/market-on-redis`).

| | Tallyport | longest wait | Redis |
|---|--:|--:|--:|
| 200 markets | 2,414, 2,626, 2,794 | 1.2 s | 9,230, 10,099, 10,309 |
| one market | 3,078, 2,749, 2,396 | 2.3 s | 12,497, 12,814, 11,745 |

The profile is flat, and Luau's main loop is 1.5% of it. Paying in by one transaction and buying by a second (`--prepaid`) was a third slower here, where CPU is the limit. It may win where round trips are.
