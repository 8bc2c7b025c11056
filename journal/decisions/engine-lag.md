# A lagging engine stopped the hottest shard

**Conclusion.** A sustained `drop` collapsed because the engine fell half a second behind during a flush, and that was enough to stop the shard with the hottest key.
A replica may now hold a longer backlog, and an engine that lags may use the workers' cores. It now [keeps its rate](performance-runs.md#drop) at 115,000 a second, but its p99 there could still be seconds.
[A later entry](background-work.md) found why, changed when the engine may use those cores, and removed the short time slices.

## The problem

`drop` kept up with 126,000 purchases a second for 6 s, but over 60 s committed about 100,000 with a p99 above 3 s. We sampled each thread's running and waiting time, and the node's metrics, during a run at 100,000 a second.

1. A pinned node with four cores has one for its log, engine, flushes and compactions. The log takes 0.3 of it, and the engine's writer 0.3. A flush and its compaction want the rest and more, for several seconds. The writer then ran for 0.14 to 0.2 of the time, and waited for up to 0.46.
2. A worker has 42 MiB for log entries, but each of its six replicas could have only 5 MiB waiting for the engine. The hottest shard fills that first, and then stops proposing. The p99 rose from 21 to 465 ms while the median stayed under 5.
3. The refused purchases were sent again, up to 650,000 a second. Refusing them took the workers' spare time, so the backlog never cleared. The refusals began only after the stall, so admission control did not start the collapse.

## What was changed

- **One replica may take a third of its worker's memory for entries,** which is 14 MiB here. The worker's total is bounded as before, since every replica returns to its even share once that is spent.
- **Once a checkpoint has waited 0.4 s, the engine's threads may run on every core,** and leave the idle class, until a second after it has caught up. A full spare core would have been a simpler sign, but every flush fills it, and `peak`'s reads would then wait behind compactions for no reason.

| 100,000 a second for 40 s | committed/s | p99, ms | given up | sent again |
|---|---|---|---|---|
| before | 86,200 | 10,093 | 309,180 | 20.9 million |
| with both changes | 100,000 | 38 | 0 | 0 |

These are single runs without the compiler's profile, and the first ran as root. Both were void, because the generator shared busy cores. The two changes were not measured apart.
An earlier run with `--no-pinning` fell to 24,000 a second with its workers half idle. Its cause was not established, though the same limit on a backlog applied to it.

## A node's return

The seconds after a return go on two kinds of read, both made by threads that may run on the workers' cores. Fetching old entries for the returned node took 0.2 of a core on a leader, and loading keys for leader transfers took up to 0.9. The workers waited for nearly as long.

| read p99 in each second from the return, ms | one run each of `peak` at 20,000 a second, on three nodes of three cores |
|---|---|
| before | 40, 24, 7.6, 16, 8.6, 7.0, 8.3, 3.6; and 8.9, 8.1, 3.2, 5.9, 7.9, 6.4, 6.2, 5.0 |
| a time slice of 100 µs for workers and readers | 6.4, 5.2, 5.2, 3.0, 9.1, 8.8, 5.1, 3.2 |
| that, and readers confined to the spare core | 31, 116, 13, 4.5, 8.6, 13, 13, 31. The two surviving nodes also fell a second behind. |
| the short slice, and fetching moved to the engine's cores (kept) | 89, 36, 13, 11, 6.0, 6.3, 7.1, 7.7; and 13, 5.3, 9.7, 11, 7.7, 5.5, 12, 11 |

**These runs show no gain that is larger than their noise.** Only confining the readers is clearly worse. With data larger than memory the short slice did not help either: in two 8 s runs past the budget, at 15,000 a second, the read p99 was 133 and 67 ms with it, and 25 and 20 without.
The next thing to try is to mark a warm-up's loads as such, so that they can wait on the spare core while a request's do not.

## An idle node

The check of a worker's links ran every 250 ms from whenever it last had, and so woke the worker by itself. It now falls on Raft's ticks.
That took a node from 154 wake-ups of its workers a second to 130, and from 1.02% of a core to 0.95%, in one run each. Going much lower needs idle groups to stop ticking.

## The last measurements

On a quieter machine, `8c8665a` committed 113,800 to 115,000 of 115,000 purchases a second for 60 s, in three runs. But the p99 was 179, 1,442 and 3,293 ms, so something still stalls at that rate. Those runs were not traced.
An idle node took 1.08% of a core there, against 1.18% for `fa93d59`, so that aim is still missed.

The same rounds put a trade of `peak` at 140, 132 and 141 µs, against 127, 131 and 120 for `fa93d59`. Each run took only 5 s, but the ranges do not overlap. **The cause is not established.**

- The short time slice was the first suspect. One binary took 147, 140 and 162 µs without it, and 133, 136 and 137 with it, on a busy machine. So it is probably not the cause.
- By [the count of instructions](cost-when-unused.md#method), a worker ran 222,600 for a trade at about `49e7e03` (one run), and 226,200 to 226,600 at `8c8665a` (three runs). No count was obtained for `fa93d59`.
  That script now needs the `PR_GET_AUXV` call to fail, or rustix crashes under valgrind. It also hangs in some runs.
- The next step is to bisect between the two commits, with longer runs.

`make build` ran from a clean checkout at both commits, and optimised both. Side by side on 32 cores, each took about 16 minutes.
