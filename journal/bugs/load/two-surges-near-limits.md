# Two overload seeds miss their limits narrowly

Both are open. Their tests in `overload.rs` expect the shortfall, and bound it.

**Seed 0** offers three nodes five times their capacity, and asks that they serve 80% of it. Each row is one deterministic run.

| build | capacity | share served | served a second |
|---|--:|--:|--:|
| `f3789652` | 19,336 | 82% | 15,900 |
| later, with reads not batched | 20,194 | 79% | 16,000 |
| with reads batched, except those that have queued | 21,136 | 73% | 15,400 |
| **with reads batched** | 21,762 | 76% | 16,500 |
| and 16 reads let past admission | 22,128 | 75% | 16,600 |

The simulator charges 8 µs for each refusal, so refusing takes a quarter of each core, and any gain in capacity lowers the share. I suspected that late batches were being promoted to tasks, but waiting twice as long changed nothing.
The cure is a cheaper refusal, or one message for all of a worker's shards, which would make a full node cheaper than a busy one.

**Seed 42** has shared sums 3 ms apart. Its median went from 96 to 109 ms, and its commits from 2,167 to 2,234 a second. Without batches it is 106. The visible difference is one leader that is moved for balance, and that cause is inferred.
