# Admission control, driven by reported pressure

**Conclusion.** The windows for the writes of hot keys have been replaced by [a line at the key's leader](leader-lines.md). In the design described here, each worker and each lock reports how long work waits for it, and one kind of limiter follows that report. The rate now stays level through five minutes of overload, a fault's backlog is gone in about 4 seconds, and hot keys work on 22 machines and on 400 simulated ones.
[A later entry](overload-detection.md) replaces its test of overload, its bias against hot keys and its handling of faults, and has newer figures. At the time of this one, several aims were missed. Of simulated overload seeds that were never used for tuning, 45 of 141 fail. `scripts/overload` passes about one seed in ten, and the number of mechanisms was not halved. [Shared connections](shared-connection-overload.md) have an entry of their own.

**The problem.** [The previous design](admission-control.md) sized each window from its own round trips, which included the queue that the other coordinators had made. On nine machines at 1.8 times capacity, commits fell from 142,000 a second to 44,000 in 110 seconds.
Every window also had a floor of 2 or 4 requests, so what could converge on one key grew with the cluster.

## The design

[ARCHITECTURE.md](../../ARCHITECTURE.md#admission) describes it. The central choice is how a report becomes a limit.

| option | what became of it |
|---|---|
| Cap the old horizon | Measured earlier. The rate stayed level, but the backlog of a death took 25 s to clear, against 18. |
| The resource divides credits among the coordinators, as in Breakwater | Argued, not built. Every shard and key would keep state for each of 2,000 coordinators, and an idle one would pay a round trip for its first credit. |
| Every coordinator computes the same share, `pressure ^ -8`, which may be less than one request | **Chosen.** The resource keeps no state, and a longer queue can only lower the limit. |

## Against `68ee86e`

The machines were virtual, with eight cores and a round trip of 2 to 7 ms. Their speed varied by a factor of two between machines and between minutes. Each figure is one run, and the design changed in small ways between runs.
Figures marked * come from earlier runs on machines of the same kind. Where `workload check` was run, on a sample of the IDs, it found nothing wrong.

| | `68ee86e` | now |
|---|---|---|
| 9 machines, `peak` at about twice capacity | 142,000 a second, falling to 44,000 in 110 s; median 844 ms * | 134,000 in the first 10 s, then 145,000 to 158,000 for five minutes; median 104 ms |
| the same at five times, 752,000 a second | not run | about 76,000 in the first 10 s, then about 103,000 for five minutes; median 227 ms |
| 9 machines, `drop --fee --numbered` at three times its 107,000 | not run | 90,000 to 118,000 for five minutes; median 44 ms |
| 9 machines, `peak` at 64%: seconds from a 2 s pause, a delay or a death until p99 is under 250 ms | 7, 10 and 18 * | 4, 4 and 3; one later second of the delay had 270 ms |
| the same with `drop --fee --numbered` at 60% | not run | 6, 2 and under 1 |
| 22 machines, `drop --fee --numbered` at 50,000: p99 | 1,311 ms | 68 ms |
| 400 simulated machines, the same | calls went unanswered for 3 s | 22 ms |
| 22 machines, `drop --bundle --numbered`, 20,000 offered | 6,400 a second | 19,960; median 222 ms, p99 1.1 s |
| 3 nodes of one core, `drop --fee --numbered` at five times, for five minutes | 34,000, falling to 4,000; median 2.6 s | 22,000 at first and 24,000 at the end, and 13,000 in the worst 10 s; median 18 ms |
| the same with `peak` | 8,000 to 20,000; median 113 ms | 18,000 to 37,000; median 27 ms |
| simulator overload seeds 0 to 47 that fail; 96 to 135 | 32; 33 | 13; 18 |

Eight five-minute surges on three nodes covered `peak` and three kinds of `drop` with `ASYNC`. None showed a downward trend, and all were back to normal in a second. Their medians were 18 to 32 ms, but 89 and 127 ms for bundles.
Their worst 10 seconds had 45 to 95% of the closed loop's rate, so the aim of 80% in every 10 seconds was not shown. With 4,096 plain connections at five times capacity, 30 s surges kept 44 to 120%, and the median was 180 to 330 ms.

In a closed loop of `peak` on three nodes, alternating with `779f5c6` on eight machines, this build committed about 9% less in all. It was built without a profile. The best rate within the latency budget was not measured.

## Wrong guesses

| guess | what happened | what was done |
|---|---|---|
| A worker's delay target should be 10 ms. | A trade waits for about ten turns. On nine machines, targets of 10, 5 and 3 ms gave medians of 200, 126 and 95 ms, and no less goodput. | It is 4 ms. |
| Tuning will cure the simulator's failures. | Thirteen changes of one constant each left 41 to 57 of 101 seeds failing. | The changes below. |
| A window can grow back as it shrank. | Below one request, replies are so rare that it stayed tiny for seconds. A coordinator that lost every race never grew at all. | One reply can restore it, and a lock's report counts for at most twice its target. |
| A request that overdraws a window should pay for it with a pause. | After a death, 34 paused permits held a hot key idle for 1.7 s. | Pauses overlap, and last at most half a second. |
| Any hot key should yield to a busy worker first. | When a node was delayed, its two neighbours took its leaders and became busy. Moderately hot wallets were then refused while cores were idle, and p99 stayed above a second for as long as it was watched. | Keys yield only where they are 40% of a shard's demand. |
| All of a turn is pressure. | Writing refusals to plain connections lengthened turns, which shrank the windows. A drop fell from 26,000 a second to 3,500. | That time counts as intake. The drop then kept 13,000 to 20,000 of about 19,000. |
| Coordinators will learn which keys are hot. | With 2,000 of them, none meets a key often enough. The simulated p99 was 2 s on 400 machines, and 610 ms on 40. | With 64 shards or more, a counter that is read back is the anchor anyway. A sold-out item's shard then logs its refusals. |
| Serving the newest first helps after a fault. | No more seeds passed, and the oldest requests starved in a rolling restart. | Only an overloaded queue does so. |
| A limiter of one for each raced key would spare the hot keys. | Simulated races kept 55 to 80% of capacity, against 40 to 51%, but real ones were no better. | Left out. Racers wait twice as long instead. |
| One rise of a queue is overload. | Bulk loads of transactions had 43 to 84% refused. | A queue must rise four times running, and ordered pipelines do not count. The [rest of the cause](shared-connection-overload.md#bulk-loads) was found later. Overload takes longer to find. |

The fifth row may be the earlier case of a delayed node whose leaders moved in 1.3 s while everyone's p99 stayed high, in which one neighbour had just been slow itself. It has the same symptom, but that exact sequence was not repeated.

## A second attempt

### A surge was taken for a fault

A slow reply from a worker that was not busy counted as the sign of a fault, whose backlog is waited out for up to 10 seconds. But on nine machines a surge makes such replies too. Nine nodes of three threads were offered 220,000 trades a second for 10 seconds, which was about three times what they then committed. Each row is one run.

| | trades a second | median | p99 of `OVERLOADED` |
|---|---|---|---|
| with that sign | 68,000 | 590 ms | 1.1 to 1.3 s |
| without it, as now | 75,000 | 109 ms | 81 to 100 ms |
| with no waiting out of faults at all | 81,000 | 99 ms | 72 to 95 ms |

The last row is within the noise of the second. When one node was delayed by 100 ms, the first and last designs both cleared the backlog in 3 seconds, but the last refused 89,000 requests on the way, against 32. The chosen design took 2 seconds, and refused 426. The five-minute surge at 752,000 a second was not repeated.

### Why simulated seeds fail

Of seeds 0 to 191, 57 failed, and now 47 do, and 4 long ones did not finish in the time allowed. The seeds from 1008 to 1151 were run once, and 45 of the 141 that finished fail. A third of those are large clusters, against a quarter of the first set. Nearly all of the failures have hot keys.

- **A delayed node** is the largest group. Hot keys sell almost nothing until its leaders have moved, which took 1.2 to 2.5 seconds. The cluster then has about 45% to spare, so the backlog needs 3 to 5 seconds more, and the check allows 5 in all. A node is now suspected after two periods in which its every answer was very late, and not three. That took this group from 18 of 24 small clusters to 11.
- **A death or a pause where packets take 3 ms.** The 4 ms target keeps batches small, and in seed 171 two nodes served 850 a second of the 1,233 that were offered.
- **Surges of bundles and of mixed transactions,** whose waits for locks alone exceed the 100 ms that the check allows.

Each change below was tried on 72 stalls in small clusters, of which 25 failed without it. Differences of three or so are noise, since any change reshuffles a run.

| change | failures |
|---|---|
| twice the workers' target | 24 |
| half the workers' pressure, and no bias against hot keys, after a fault | 22 |
| windows that grow four times as fast; that have more headroom | 21; 22 |
| newest first after a fault | 20 |
| no 0.8 s limit on a queue after a fault | 28 |
| no waiting out of faults | 22 |
| no throttling of a slow node's own coordinator | 24 |
| a request passes only one queue | 22 |

Larger batches after a fault cleared some backlogs in a second, but made other seeds thrash on their locks. The last three are candidates for deletion. They were kept because the simulator's clients leave a slow node, because of the refusals above, and because the last, together with the racers' longer wait, took all 192 seeds from about 46 failures to 52.
The overload of all shards together also made no difference, but these runs have only six shards.

### Why refusals are slow

On 13 seeds of `scripts/overload`, judging a queue's growth every 50, 20 and 10 ms passed 1, 3 and 5. The last also had shorter targets, and all three ran without the waiting out of faults. So the time to find an overload is the cause for `ASYNC`, and no seed with plain connections passed at any setting.
But 20 ms took the simulator from about 25 failures in 120 to 32, so 50 ms stays. Serving all who had queued before an overload was found gave bystanders a p99 of a second. The final build passed 1 of 24 fresh seeds.

## What still fails

This was the state at `74021df`.

- **`scripts/overload 1001-1100`,** on three nodes of one core, passed 9 seeds. Goodput was at least 80% in 78, and under half in 5. The p99 of `OVERLOADED` was over 100 ms in 69, and that of bystanders in 68. The [reason](#why-refusals-are-slow) is that finding an overload takes a quarter of a second, which is 6% of a 4 s surge. Four seeds did not recover in 2 s, and four starved their reads.
- **The count.** Of 27 mechanisms that limited work, 23 remained, and that for shared connections makes 24. The coordinator's eight became four: the limiter, its queue, the totals and the guard checks. Delayed refusals went, and the shard's turn budget came. About 130 constants became about 125, and are about 130 again.
  Most of the rest bound memory or the network, and were not merged.
