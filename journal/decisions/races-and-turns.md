# Races for hot keys, and the turns of several

**Conclusion.** The design for races was taken back, and then kept with another rule for ranks, once it had been [compared at a fixed load](#at-a-fixed-load). A racer no longer locks its prize out of order, since that [deadlocked](../bugs/load/trades-both-ways-deadlock.md). The rest of this entry came first.

At that time none of these designs was kept. **Of 100 fresh overload seeds, [79 pass](#the-last-count), where the aim is 97.** Other ranges gave 82, 83 and 85, so that is no gain.
Nothing that was tried came near to mending bundles and mixed steps on distant nodes. A design for races, whole in `16c2a56e`, answers more losers in a surge, but passed no more fresh seeds.

**The problem.** [Eighteen of 100 overload seeds failed](leader-lines.md#what-is-left), where the aim allows three. Twelve had transactions on several hot counters, and three were surges of races.
The trials are switches in `f40ecf1d`. Each figure is one run of one seed, and a seed's measured capacity, which sets its load, varies by a third between builds.

## Several hot counters

The check wants 99% of requests answered in 100 ms. In a trace of seed 776911, where a packet takes 3 ms, a turn of a counter took 20 to 55 ms, since its Decides wait for turns of their anchor's counters.
A counter on the first of six shards has five anchors to serve, and purchases waited up to 200 ms for it. Hardly any were retried. So the time goes on the protocol's rounds, and not on deadlocks or admission.

| option | result |
|---|---|
| A read of a counter joins its delegation, so that there are fewer kinds of turn | Mixed steps in seed 776957 went from 88% prompt to 84%. |
| That, and a guard that every integer passes shares the counter with adds | 75%. Seed 776917 went from 37% to 68%, but at a quarter of its capacity. Readers with different anchors now take turns, which is the likely cause. |
| No check of guards in the first 100 ms of a wait for a counter | Seed 776911 went from 65% to 63%, and 776957 to 92%. |
| Every bundle has the same anchor, so there are no turns | Three seeds reached 95% to 100% and one fell to 35%. Capacity fell by 28% to 58%, and one of the four passed. It also [breaks the fifth promise](numbered-bundles.md#options), and was run only as a bound. |
| Intents are logged while they wait | Argued and not built. It takes two packets from a turn's seven, where the wait must fall to a third. |
| Adds join a delegation | Argued and not built. The anchor learns an amount only from an output, so this needs a new encoding. It might mend mixed steps at 0.5 ms, and is the next thing to try. |

The wrong guess was that the fifth promise was all that stood in the way. Even without it, one anchor's core becomes the limit.

## Races

Each commit could answer 199 losers, if they were still queued and their coordinators heard in time. The design had six changes.

1. **A shared read.** A read that finds a guard false fails each queued transaction that came before the one that was checked, and whose steps on that shard begin with the same guard. The read began after they did, so each could have made it itself.
2. **A read for each crowd.** The newest of eight or more that guard one key is checked whatever the budget. [By itself](leader-lines.md#surges-of-races) this had gained little.
3. **Room counts until it is used.** A racer locks its prize before it reaches the lock that gave it room. Its coordinator used to ask again at once, so the leader saw an idle lock and doubled the room.
4. **Longer patience.** An overloaded line keeps racers for 80 ms and not 60.
5. **Later checks.** They come at 30, 40, 53 and 71 ms, and not at 20, 40 and 80. A race is believed in for 2 s and not 0.2. Among 240 coordinators this costs about four reads for each request.
6. **A request that queues keeps its keys hot,** as one that waits in a lock did. This was not measured by itself.

Each cell has a surge's goodput and its median in ms. The limits are 80% and 100.

| changes | 776924, cut to 10 s | 776932 | 776940 | 777036 | 776988, with 240 coordinators |
|---|---|---|---|---|---|
| none | 42%, 127 | 67%, 57 | 78%, 77 | 71%, 72 | 33%, 138 |
| 1 to 3 | 100%, 79 | 100%, 49 | 100%, 64 | 100%, 60 | 29%, 70 |
| 1 to 4 | 100%, 94 | 100%, 52 | 100%, 73 | 100%, 63 | |
| 1 to 5 | 100%, 92 | 100%, 51 | 100%, 70 | 49%, 86 | |
| 1 to 5 without 3 | 100%, 108 | 100%, 57 | 52%, 95 | 100%, 77 | |
| 1 to 5, and racers pass a line that is not overloaded | 100%, 95 | 100%, 48 | 100%, 82 | 100%, 78 | 100%, 78 |

The first three were measured only together, and these runs show no gain from 4 and 5 by themselves. At 3 ms, part of each gain is a lower measured capacity, and so a smaller surge. Seed 776932 gained at a higher one.

The last row has the best goodput, though two of its seeds were not prompt afterwards. It was left out of the design. Those who pass could keep the lock's queue full, and whoever is in the line would then get no room. That was argued, and not shown. It needs a rule at the leader that turns a winner away while others wait.

## Ranks

With those changes, seed 20 failed with 84% prompt. In its judged second, the first of two hot keys rose from rank 4 to 5, so the order of locks turned round, and a quarter of a second later it turned back.
Each key committed 46 times a second, which is rank 0. The rest was taken to be losers that waited for a key and never held it. So in `16c2a56e` a rank counts only the requests that are served.

That seed passes again, which proves little. Its ranks stay at 2 or below, but they still change. Its measured capacity is 9,576 a second, against 13,066 when it failed and 8,614 before any of this. A change of rank still aborts the attempts in flight.

## Why the design for races was taken back

It ran beside the product on the twelve seeds of races among the fresh seeds below, and each passed nine. It changes when a guard may fail, and it never ran on a real process, so that was not enough.

| seed | without it | with it |
|---|---|---|
| 9955164 | fails, with a goodput of 72% | passes, with 100% |
| 9955180 | passes, at a capacity of 4,952 | fails, with 93% prompt at a capacity of 6,464 |
| 9955196 | fails, with a goodput of 49% | fails, with a goodput of 86% but 94% prompt |
| 9955252 | fails, with a goodput of 4% and 76 clients unserved | fails, with 18% and 276 unserved |

Its measured capacity was higher in eleven of the twelve, by 5% to 63%, and lower by 24% in one. The check offers a share of that capacity, so the gain came back as load.
A larger surge also leaves more prizes that nobody has won, and each needs a turn afterwards. The first three changes are the ones worth finishing.

## What is left

Seeds 9955160 to 9955259, from a random start, were run once at `4cec7f14`, with unchanged limits. No answer was wrong.
**The range is an easy one.** Only 12 have 240 coordinators, against a third of all seeds, and none of those has a long surge. Before this work, four of six such surges failed: 777019, 777020, 777021 and 777023.

The causes are judged from each seed's figures, and were not traced.

| seeds | failed | how |
|---|--:|---|
| mixed steps at 3 ms: 9955181, 9955205, 9955229, 9955253 | 4 | Turns are too long. Three are 41% to 64% prompt before any trouble, and one is 98% prompt after it. |
| mixed steps at 0.5 ms: 9955165, 9955237 | 2 | The same. They are 99% and 83% prompt before, and 98% and 43% after. |
| mixed steps after a pause: 9955173 | 1 | Its backlog falls only from 2,905 to 1,130 in 5 s. |
| bundles at 3 ms: 9955215, 9955247 | 2 | They are 93% and 97% prompt after a surge, whose medians are 127 and 101 ms. |
| a surge of bundles among 240 coordinators: 9955255 | 1 | Its median is 182 ms. |
| two numbered keys at 3 ms, beside a late node: 9955187 | 1 | Just under 99% are prompt. |
| surges of races: 9955164, 9955196, 9955252 | 3 | They keep 72%, 49% and 4% of their final answers. The last has 240 coordinators, and 76 of its clients that resent were still unserved when the run ended, 6 s after the surge. |
| the drop on three of the slowest cores: 9955198 | 1 | Capacity is 8% below its floor. |

## The last count

Seeds 22653200 to 22653299 were run once at `b0d99276`, with unchanged limits, and 83 passed. The failures are grouped by their load, and were not traced.

| load | failed | seeds, after 22653 |
|---|--:|---|
| mixed steps | 6 | 205, 221, 245, 261, 277, 285 |
| bundles | 4 | 207, 215, 231, 239 |
| races | 4 | 204, 220, 276, 292 |
| the drop, by its delay | 2 | 206, 254 |
| the drop, by its floor of capacity | 1 | 262 |

The earlier range gave 85 again once the order of locks had been mended. Three more of its seeds (9955240, 9955241 and 9955245) tripped the watchdog on real time while they ran at idle priority on a busy machine, and passed at normal priority.

Seeds 32337500 to 32337599 were run once at `11d591bc`, which differs only in `recover`, and **79 passed.** All 21 failures were of the check on goodput, and none was traced. They end in 500, 501, 503, 508, 509, 516, 525, 535, 541, 543, 549, 550, 556, 564, 567, 573, 575, 579, 589, 591 and 596.
Seven lost too much of their rate in the surge, twelve were not prompt soon enough after it, one had too high a median, and one was below its floor of capacity.

## At a fixed load

The check offers a multiple of each build's own capacity, so a better build got a harder test. `--fixed-load` now sets that figure. Each cell below is one run, and has the surge's goodput, the commits a second, and the share that was prompt afterwards.
The changes have the numbers [above](#races). Both seeds have 240 coordinators.

| changes | order of locks | 900000100, at 3,372 | 9955252, at 4,838 |
|---|---|---|---|
| none | by all requests, as before | 11%, 32, 11% | 3%, 31, with 82 clients unserved |
| 1 to 3 | as before | 12%, 41, 36% | 4%, 34, with 42 unserved |
| 1 to 6, and racers pass a line that is not overloaded | as before | | 9%, 30, with 127 unserved |
| 1 to 6, and racers pass every line | as before | | 35%, 17, with 77 unserved |
| 1 to 3 | by shard alone | 18%, 43, 45% | 7%, 45, with 8 unserved |
| 1 to 6 | by shard alone | 95%, 45, 98% | 35%, 50, 79% |
| 1 to 6, with 160 ms of patience | by shard alone | | 63%, 48, 94%, but a median of 124 ms |
| none | turns raise no rank | 24%, 43, 31% | |
| 1 to 5 | turns raise no rank | | 37%, 41, with 19 unserved |
| **1 to 6** | **turns raise no rank** | **83%, 45, 93%** | **34%, 47, 92%** |

With the order by shard and the longer belief in a race, seed 900000100 kept 100% with changes 1 to 4, 42% with 1 to 3 and 5, and 82% with 1, 2, 4 and 5. So the longer patience matters most, and the later checks showed no gain of their own.

With three coordinators, changes 1 to 3 alone took seed 776940 from 69% to 100% at a load of 4,110, and seed 91000028 from 74% to 92% at 3,458.

**The order.** The order of locks governs the commits, and changes 1 to 4 govern how many losers hear of each. An order by shard alone never changes, but [bundles need ranks](numbered-bundles.md#options).
So ranks stay, and a request that holds a key alone until its attempt is decided no longer counts towards one. Of two keys that such attempts share, only the last gains rank from them, so they can confirm the order but never reverse it. Other traffic can still change it.
The earlier rule, which counted the requests that were served, left the two keys nearly equal, so noise could reverse them.

**Wrong guesses.** That the first three changes were enough: among 240 coordinators they gained almost nothing. That the low goodput was a livelock: in seed 9955252 the keys committed 20 to 50 times a second throughout.

**Not tried.** A check that finds its key held could keep its racer in the queue until the holder is decided. Then patience would go only to the races that are about to be won.

**The count.** Before these changes, six of seeds 91000000 to 91000039 failed. Two were races that lost their rate, 028 and 036. The others were too slow, and kept their rate or worked off their backlog: mixed steps in 013, 021 and 037, and bundles in 039.

The final code was run on a part of them. Seed 9955252 kept 33% at 4,838, with 48 commits a second and nobody unserved. Seeds 776924, 776932, 776940, 777036 and 91000028 pass. Seed 776988, with 240 coordinators, keeps 72% at its own capacity, and fails. Seed 91000036 rose from 63% to 76% at 14,200, and still fails, with 212 commits a second against 215.

**Mixed steps.** Seed 900000037 is chaotic. At loads within 1% of each other, it was 81% to 100% prompt in nine runs without the third change, and 45% to 100% in nine with it, of which two were below 80%. Its backlog shrank every time. So its test judges only that.

**Real processes.** Three nodes got a surge of 15,000 racers a second, on cores that other work shared. Every check of the answers passed, also with a node killed. Two runs answered 52% and 16% before the change, and two answered 47% and 41% after it, which is too noisy to show a gain.
