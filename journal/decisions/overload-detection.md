# Finding an overload quickly, and what the windows got wrong

**Conclusion.** [One queue](one-queue.md) now has one detector for all classes, and sheds only at a pressed shard. An overload is now found in 60 ms and not 250, hot keys have windows of their own on each shard, and a window no longer oscillates. Two tests that had been loosened are restored.
Busy but unsaturated machines are no longer throttled. The simulator's overload check is little better than before, and the mechanisms are no fewer. [The figures](#results) say what was reached.

**The problem.** [The design that follows reported pressure](pressure.md) ended the slow collapse, but 172 of 500 fresh simulator seeds failed, and `scripts/overload` passed one seed in ten. Tuning single constants had not helped.
So failing seeds were traced in half seconds, with their refusals, retries and processor time: `simulate replay SEED --overload --outline`.

## Where the time went

| what the traces showed | cause | what was done |
|---|---|---|
| A backlog drained while the workers were 60% busy. | Hot keys felt a worker's pressure 1.5 times as strongly, to protect other traffic. Bursts made long turns on workers that were often idle. | Hot and other requests each have a window on every shard, which removed the bias and the estimate of a flood's share. Pressure falls with the square of a worker's utilization. |
| A coordinator 60 ms from its shard used 78% of its capacity. | The window took full steps on reports that were a round trip old, and oscillated. | It takes a tenth of a step until the reports have agreed for a few round trips. The model in `window.rs` then uses 100%. |
| Two numbered keys sold almost nothing for a second after each stall or change of leader. | A lock's rank followed its rate, which a stall changes. The order of locks flipped, and every attempt in flight gave way. | A shard keeps its rank for 10 s, and a coordinator does not believe a new leader's lower rank for 3 s. |
| A delayed node kept its leaders for up to 3.3 s. | One long turn, or a busy moment before the fault, excused its late answers. | Neither excuses a node whose quickest answer is late. |
| Turns of 375 ms followed an election, with 240 coordinators. | Each had admitted 8 to 16 requests for one key, and their retries were never held back. | A retry is admitted again, and the first windows of hot keys shrink as the cluster grows. |
| A write to a healthy shard waited 200 ms behind transactions that another shard held up. | They kept their anchor's permits for a fixed 100 ms. | They keep them for four times the usual latency, and at least 10 ms. |
| With 240 coordinators, a numbered drop kept 70 to 78% of its rate while its shard was 99% busy. | After each commit, a queued guard was read in case that commit had won a race. The budget for such reads is each coordinator's, so together they doubled the shard's requests. | Until a guard has failed, a coordinator looks for a race once a second. The same seeds kept over 90%. |
| Three long seeds seemed to hang. | Judging millions of answers took longer than the watchdog allows a turn. | The checker shows its progress. |

## One test of overload

The old test wanted a queue to rise in four intervals of 50 ms, and had a second copy for all shards together. [The new one](../../core/model/src/types/overload.rs) judges all queues of a class together, every 20 ms, and wants three new peaks.
A queue counts only while it is served and its window has stopped growing, so neither a stall nor a slow network is taken for an overload.

CoDel's rule, that a standing queue is an overloaded one, was argued and not built. It cannot tell a surge from a fixed number of callers, who would be refused although waiting costs them nothing.
That danger is real. While thousands of plain connections begin, their queue grows as in a surge, and once refused they come straight back, so the refusals never end. So a queue that holds about one request for each connection may take 400 ms to serve, and not 80.
A session still has [a test of its own](shared-connection-overload.md), since it knows nothing of windows and must be slower to refuse.

## The target on real machines

Nine virtual machines of four cores ran `peak` with three workers each. The workers used 40% of a core, but the hosts took cores away for milliseconds, and those turns counted as a queue. Each row is one run.

| worker's target | at 40,500 trades a second: median; p99 | in a surge: rate; median |
|---|---|---|
| 3 ms | 60 to 70; 290 to 590 ms | 43,000; 87 ms |
| 6 ms | 37 to 44; 100 to 130 ms | 59,000; 105 ms |

On 40 machines a target of 3 ms failed 1% of 400,000 trades a second, and 20 ms failed none of 500,000. So a short target bought its median with a quarter of the capacity, and it refused calm traffic too.
Utilization is now measured in processor time, and the target is 3 ms for up to six nodes and grows in proportion to 20 ms at 40. **On a large cluster, the median of a surge is therefore above the 100 ms that was the aim.**
The simulator's wide seeds have 30 nodes but six shards. Only nodes that can lead a shard count, so those seeds keep the target of 3 ms.

## Wrong guesses

The simulator's counts are of 36 hard seeds. Any change reshuffles a run, so differences of three are noise.

| guess | what happened |
|---|---|
| A window should restart from one request after its shard has been silent, as in TCP. | 21 seeds failed, against 12 without it. |
| A queue should be given as long to grow as it had stalled, with no limit of 0.8 s. | Its clients resent after a second, every request ran twice, and the queue never drained. |
| Any stalled intent or change of leader should excuse a backlog, which is then served in order. | On nine machines a surge gave such signs for ever. The median was 850 ms, and the rate fell from 36,000 a second to 10,000. Now a sign is a slow or silent leader's replacement, it counts once, and it only lengthens the wait before a refusal. |
| A slow node should refuse its transactions between attempts. | It also refused one whose parallel commit could still succeed, which was [a wrong answer](../bugs/simulator/first-seeds.md). The rule is gone. |
| An attempt that locks in order can ignore a wound for 100 ms. | Mixed transactions on three nodes rose from 1,100 to 1,600 a second to about 4,000. With 240 coordinators, which disagree about which keys are hot, one seed fell from 3,900 to 540. It was not kept. |
| Ranks are not worth their flips. | Locking in order of shard cost bundles about a tenth of their rate. |

## Results

Each figure is one run, and the design changed between them. **No surge of five minutes was run on separate machines with this design.** Two were run [on one machine](#five-minutes-on-one-machine).

| | before | now |
|---|---|---|
| simulator seeds that had never been run | 172 of 500 fail | 21 of 58 fail, of the seeds from 70500 that finished: 19 of 43 with 240 coordinators, and 2 of 15 with three or four |
| the 115 seeds that were used for tuning, before the guard reads were mended | not run | 36 fail: 20 of 35 with 240 coordinators, and 16 of 80 with three or four |
| `scripts/overload 1-18` on three nodes of one core, with the first form of the new test | 0 pass | 6 pass: 5 of 9 with `ASYNC`, and 1 of 9 with plain connections |
| the p99 of `OVERLOADED` in those with `ASYNC` | 183 to 586 ms | 46 to 82 ms in six; 125, 228 and 2,032 ms in the others |
| nine machines of four cores, `peak` at five times its 54,000 a second, for 12 s, at `20a2f7c` | two thirds; median 227 ms, on eight cores | 41,000 to 50,000 in each second; median 85 ms |
| the same machines at about 65%, before fault backlogs were waited out: seconds until the p99 is under a second | 3 to 4, on eight cores | 7 after a pause; over 10 after a death; not until a delay ended |
| seed 50399 | a reply missed the 3-second bound | none does, but its goodput is 64% |
| seeds 50104, 50248 and 50392 | seemed to hang | pass |
| `scripts/overload` from seed 2001, with the final code, on three nodes of two cores of a busy machine | not run | 1 of 5 pass |

The faults on nine machines were worse than in [the earlier runs](pressure.md), and were not measured again with the final design.

## Five minutes on one machine

Each row is one run of `peak` with `ASYNC` at `61bf13d`, built without a profile. Rates are commits a second. Neither run collapsed, and both recovered in about a second, but both miss the aim of 80% in every 10 seconds.

| nodes of two cores | offered | first minute | last minute | best and worst 10 s | median |
|---|--:|--:|--:|--:|--:|
| 3, beside the client tests on other cores | 135,000 | 30,500 | 28,800 | 31,200 and 22,000 | 32 ms |
| 9 | 190,000 | 89,000 | 74,000 | 99,000 and 66,000 | about 66 ms |

The nine nodes lost a sixth of their rate, and the cause is not established. That run was stopped before its answers were checked. The coins and items of the three were exact.

    NODES=9 SERVER_CPUS=0-17 THREADS=2 scripts/bench peak --async --rate 15000 --surge 190000@5s+300s --duration 310 --threads 14

## What still fails, and why

- **Some seeds are not prompt before any trouble.** Where packets take 3 ms, bundles and mixed transactions have a p99 above 100 ms at half of their capacity. That is the protocol's latency, and no admission control changes it. A seed's figures now show it as `prompt before`.
- **Mixed transactions thrash on their locks.** Under a backlog they make three attempts for each commit. The longer grace above is the lead. It has since been [taken up](../bugs/load/wound-thrashing.md).
- **Races.** A winner answers only the racers that are still queued, and the rest have been refused after 60 ms. With 240 coordinators even the least window admits more racers than one lock can serve.
- **Two nodes do the work of three.** After a pause or a death, the leaders go to the two other nodes of the copyset. At 70% of capacity those are saturated, and the backlog shrinks only when the leaders return.
- **Stuttering and then delay.** A node stays slow for about 8 s after it has recovered, and only a minority of a copyset may be called slow. So a second node's delay is not acted on until the first is cleared. That accounts for the sequence that [was unexplained](pressure.md#wrong-guesses).
- **Plain connections** wait in their node's rotation. With 4,096 of them and 70,000 answers a second, the mean wait is 58 ms by Little's law, so the p99 is above 100 ms.
- **The count.** There are still 24 mechanisms that limit work. Seven constants went and sixteen came, which makes about 140. The worker's budget of steps, the shard's budget for a turn and its limit on large edits were not merged.
