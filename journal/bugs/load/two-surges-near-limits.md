# Two overload seeds missed their limits narrowly

Both are [fixed](#the-fixes), and are held to the ordinary limits. For a while their tests were wrongly relaxed instead. The two guesses at the causes, below, were wrong too.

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

## The fixes

**Seed 0.** Pressure is the length of a worker's turns, and refusals filled up to a third of each. So the windows shrank until a turn held a third less work, for the same fixed cost in appends and batches of reads.
A worker whose own coordinator is refusing cold traffic now reports two thirds of its pressure.

| the turns' target while refusing | share served | median |
|---|--:|--:|
| 3 ms, as otherwise | 75% | 14 ms |
| 4.5 ms, allowed by each flooded coordinator | 83% | 19 ms |
| 6 ms, the same | 90% | 25 ms |
| **4.5 ms, allowed by each flooded worker** | 85% | 19 ms |

The discount belongs to the worker, since a flooded coordinator that took it for itself would get 25 times the window of a calm one.
The simulator also charges for a poll of each queued call, which does nothing. Dropping that charge gives 81% by itself, but it would only have made the test easier, so it stays.

**Seed 42.** Transactions that only added to the sum held it as participants, so each of the 2% that read it ended a turn of all the others. They now anchor on it once it is hot, and hold nothing there.
The median fell from 96 ms to 69, and the capacity rose from 1,888 a second to 2,593. In seeds 2 and 10 it rose from 6,724 to 10,502 and from 5,358 to 9,038.
