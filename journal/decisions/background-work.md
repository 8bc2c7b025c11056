# Background work on the workers' cores

**Conclusion.** The tail of a busy node was mostly workers that had yielded their cores to background threads. Those threads now stay on the spare cores until a shard is about to stall, and while they do share, the workers sleep instead of yielding.
A flush no longer breaks `peak`'s budget at 45,000 a second, and its ceiling is back. A node's return still breaks it, and `drop` is limited by the engine's CPU. [Performance](../../docs/performance.md) has the final figures.

Unless it says otherwise, each figure here is one run without the compiler's profile. The nodes had 12 cores of an Intel virtual machine whose other 20 cores and whose disk were very busy, and they could not use the idle scheduling class.

## The problem

[The last attempt](engine-lag.md) left four things unexplained: a `drop` with a p99 of seconds, a ceiling for `peak` that had fallen by a tenth, nine seconds over budget when a node returned, and an idle node that took 1.08% of a core.

## Yielding costs a whole tick

A pinned worker polled for input, and called `sched_yield` between polls so that the disk's readers could run. Since `6d3ed7c`, a lagging engine could use the workers' cores too.
A small program showed what that does. One thread works for 100 µs and then waits for 50, beside a thread that never sleeps, on a kernel that ticks 250 times a second.

| the worker waits by | the other thread | its share of the core | the worker's wait: median, p99, in µs |
|---|---|--:|--:|
| yielding | nice 10 | 94% | 3,748, 3,810 |
| yielding | nice 10, with a time slice of 100 µs | 94% | 3,748, 3,822 |
| yielding | nice 19 | 62% | 2,093, 3,005 |
| yielding | the idle class | 27% | 70, 3,989 |
| **sleeping** | nice 10 | 39% | **66, 97** |

A thread that has yielded is still runnable, so nothing wakes it, and it waits for the next tick. So the cure for a lagging engine took the cores from the workers. They now sleep whenever they share.

| `drop` at 110,000 a second for 36 s | p99, ms | worst 3 s |
|---|--:|--:|
| share after a lag of 0.4 s, and keep polling (as before) | 217 | 1,344 |
| the same, but sleep | 39 | 565 |
| share after a lag of 0.1 s, and sleep | 41 | 590 |
| share whenever background threads wait for a core, and sleep | 31 | 73 |

The generator was late in all four, so they only compare with each other.

## Sharing must be rare

The last row suits `drop`, and it is the worst for `peak`, whose reads have 5 ms. A scratch build logged each wait of over 2.5 ms, with the thread's CPU time, context switches and page faults.
At 45,000 trades a second, every second with a read p99 of 8 to 13 ms was one in which the engine shared the cores, and the other seconds had 2 to 3.5 ms. Sleeping is not enough there: a worker that has just run a long turn has had more than its fair share, so Linux does not let it preempt.

Every flush made the engine lag by 0.4 s, although `peak`'s shards have room for several seconds of backlog. Time was the wrong signal. Now a replica says that the engine lags when a checkpoint has waited for 0.2 s and one of these holds:

- a quarter of its backlog is used, which happens early for a shard with a hot key;
- three quarters of its worker's memory for entries is used;
- it has waited half as long as a stalled disk would.

Twelve files in level 0, where writes stop at 24, count too. The same run then had a read p99 of 3.0 ms, where it had had 6.5.

Giving the background threads the batch class, so that they never preempt the log's thread, changed nothing that could be seen. Nice 19 was not tried on a node, since a process cannot undo it without a privilege, and compaction would starve once the machine was shared.

## The lower ceiling

Runs that alternate could not tell two builds apart here: `fa93d59` alone took from 118 to 157 µs a trade. So two clusters ran **at the same time on the same cores,** unpinned, where both meet the same noise. One build then differed from itself by 3%.

| CPU µs a trade, `peak` in a closed loop; compare only within a row | the first | the second |
|---|--:|--:|
| `fa93d59`, and `74021df`; three runs | 211, 202, 195 | 250, 232, 211 |
| `fa93d59`, and `854f31f` with the changes on this page; two runs | 271, 247 | 278, 248 |
| `f37566f`, and `1e0e825` with the features that came after it; three runs | 269, 282, 268 | 266, 284, 276 |
| one build without and with the 100 µs time slices of `49e7e03` | 206 | 259 |

The two profiles differed most in the kernel, in waking and switching threads. The short slices had been cleared on the evidence of alternating runs, wrongly, and they are gone. Only the log's thread keeps one.
A pinned node at its ceiling also lags at every flush, and so had met the yielding above. The two causes were not measured apart on a pinned node.

The search for a new ID's receipt took about 3% of a node's time on `drop`, in the filters of write buffers and files. The engine now keeps [the latest time of any receipt in RocksDB](../../shell/storage/src/engine/receipt_bound.rs), and does not look there for a later one.

## A node's return

These runs were `peak` at 28,000 a second, with the files in memory so that the busy disk played no part. The same scratch build found these causes.

| cause | what was done |
|---|---|
| Clients came back before the node had links or routes, for a read p99 of 90 to 290 ms in that second. | It refuses them until it has heard from its leaders, or for 0.6 s. That second then had 9 to 27 ms in seven runs. But two of three later runs had 55 and 256 ms, which were not traced. |
| A warm-up's loads ran on twelve readers, to which the workers yielded. | They have one background thread, which takes them in batches. Six such threads made the log's thread wait for a third of the time. |
| The main thread freed a deposed leader's cache on a worker's core. | A thread on the spare cores does. |
| The node was too lightly loaded to be pinned while it caught up. | A node now pins at a third of the load at which it polls. |
| About six turns a second took 5 to 7 ms of CPU, with one page fault each. Those were probably a growing cache's huge pages, which the host had to supply. | Nothing. A thread could touch the memory first, through the allocator's hooks. |
| All three workers waited 3 to 5 ms for a lock, probably one that a preempted background thread held. | The batches take the queue's and the mailboxes' locks less often. The allocator's locks remain. |

**The budget is still broken,** with a read p99 of 4 to 12 ms in each of about ten seconds, which is no fewer than before. Allowing a warm-up 15 s in place of 4 only made that longer.

## An idle node

Its time goes on waking up, at about 55 µs each. A group that has logged nothing for 0.3 s now runs Raft's ticks together, once in each heartbeat interval, and the check of the links waits for that turn.
The first version ran all of each tick three times over. A leader transfer could then fall due and start with no turn for the shard between, so the new leader's clock leapt, which simulator seed 7184 found. The ticks that were put off now only advance the timers.
They also made an idle follower campaign too early after its leader's exit, for a failover of 215 ms in place of 60, until `8536dc9`.

An idle node then took 0.86% and 1.00% of a core, where it had taken 1.32% and 1.24%. Fewer heartbeats would save more, but would need a longer election timeout.

## What limits `drop`

At 100,000 purchases a second the workers are busy for two thirds of the time, but the spare core is full. The log's thread takes 0.33 of it whatever the rate. The stage takes 0.3, spills and flushes 0.2, and compaction 0.2 to 0.35.
So from about that rate the engine lives on the time that the workers leave. Going further needs less work for each row: writing a stage straight to a table file would skip the write buffer and the flush, which are a third of the engine's time. That was not built.

At the end, a `drop` with `--fee --numbered` was offered 300,000 a second for 8 s. It committed 94,700, was within budget a second after the surge, and every answer checked.

## Data larger than memory

With 400,000 players, `--memory 512MiB` and the files in memory, 15,000 trades a second had a read p99 of 9.0 and 9.5 ms as built. With workers that never poll it was 7.3 and 9.7, and with readers at nice 10 it was 8.6 to 22. Neither was kept.
Waking a reader for each load took about 11% of the node's time. [One row for a small hash](heads-and-fields.md#where-the-time-goes) has still not been built.
