# Weak fleets: why refusals fed themselves

**Conclusion.** Admission's windows were the smaller part of it. Too many nodes were called slow, and their leaders filled the rest. Resends were taken for a surge, which was refused at once and so came back sixteen times. Late work was done twice.
Among a thousand coordinators no window can protect a worker, so a worker now protects itself. In a simulated fleet that used to stop answering within six seconds, 99.9% of requests are served within a second.
On 135 real machines that left 0.06% of a steady load failing, but a surge still collapsed them. **The [bound](#a-surge-on-135-machines) that answers that had run only in the simulator when this was written.** [Load control](../../docs/internals/load-control.md) describes the result, and [flat goodput](flat-goodput.md) has the three loops that were found later.

## How we knew

Forty real machines, whose hosts took up to half of their cores, [failed 19%](where-the-time-goes.md#with-our-own-raft-the-grid-one-queue-and-packed-hashes) of 400,000 trades a second. The [simulated fleet](../../tools/simulator/src/overload/stolen_cores.rs) has round trips of 10 ms with stalls of 200.
Its hosts take from 10 to 60% of each core, in stalls of up to 150 ms. Its players route, read five times for each trade, resend after a refusal or a second, and leave after four. Each figure is one run, and any change reshuffles a run.

| 20 nodes, 44,000 requests a second | served within 1 s | called slow | Resolves resent | attempts given up |
|---|--:|--:|--:|--:|
| before | 90%, and then a call went unanswered for 3 s | 8 | 41,600 | 16,500 |
| with a delay target 20 times as long, which is hardly any admission | 95%, and the same | 7 | 44,300 | 13,900 |
| Pauses are compared with the worst that most neighbours have just had, a Resolve is resent after 500 ms, and a full worker is crowded. | 99.97% | 0 | 1,600 | 1,300 |

Those three changes were not measured apart. The emptied nodes ran at 10% of a core beside others at 90%. A third of all Resolves were resent even in calm, since a participant keeps its answer back for as long as the anchor waited. The 500 ms later became 350, since a lost Resolve then outlasted what a scenario of a split allows. That took the loss of a zone below from 17,500 a second to 13,800, so a worker whose replies are late gives its shards the same extra time, which brought back 17,200.

## A fleet that is too weak

Twelve such nodes serve about 48,000 requests a second, and were offered 51,600.

| change | goodput a second | refusals in those last 2 s |
|---|--:|--:|
| The load comes at once, and so is a surge. | 40,800 after 10 s, and in a like run 33,400 after 12 | 130,000 and 209,000 |
| It comes after 85% of it, and is no surge. | 42,500 after 8 s, and then a call went unanswered | 20,000 |
| the same, and reads pass the writes that wait | 48,200 after 8 s, and 45,900 after 10 | 7,200 and 16,000 |

A request that fails is sent five times if each refusal takes 0.8 s, and sixteen times if it is prompt. **So refusing a read costs more than serving it,** and a shortfall is best borne by trades, each of which saves a dozen reads' time.

Four things were wrongly taken for a surge: the resends of earlier refusals, what a worker read after its own stall, a steady demand once less of it was served, and the first five seconds of any load.
On real nodes, one refusal also made all of a node's workers judge every command before compiling it, for three seconds, with no runs and no batches. That is the likely reason for the doubled processor time, but the simulator has no sessions, and it was not measured.

Awaiting replies for 900 ms while many are late halved the attempts that were given up, from 6,900 to 3,300, and changed the goodput by nothing that could be seen.

## On 400 machines

A run of the earlier build failed 0.55% at every node, because one slow node kept its leaders for 13 s. It committed next to nothing, while it sent 100,000 messages and 5,000 pushes a second.
Each of 1,200 coordinators sends a shard under one request a second, so no share ever fills. Up to 16 MiB of requests waited in order, and each was stale when its turn came. The neighbours took the delay for work.

A turn is now bounded by time, stale requests are dropped, pushes wait, and a starved node calls itself slow. With admission switched off and one of twelve simulated nodes cut to 35% of a core, 99.95% are served within 2 s. That test was not run without these changes.

Another node, which led nothing and had lost three cores of four, served 60 requests a second and refused 36,000. Its own stalls made all of its links late, which shut its permit down to two requests. A worker that is denied its core now heeds only the lateness that its peers share. No simulated link stalls with its worker, so **that rule has no test.**

## A surge on 135 machines

A threefold surge, or the loss of a zone, left 2 to 10% of the goodput a minute later. Each worker had 5,000 started requests, where 170 is calm, and nearly all died of old age.
The cores went to relays and the kernel, and pressure leaves out the wait for a core, so no permit closed. The new verdict of starvation made it worse, with 286 verdicts and 3,900 elections. It compared a node with its median neighbour at one moment, when most are between two backlogs.

A busy worker whose replies are slow now keeps in flight only what it finishes in 0.2 s. A limit that follows the rate cannot overshoot as one that doubles would, when its feedback is a second late. A starved node goes by its second worst neighbour of the last seconds.

| nine simulated nodes whose pressure is switched off | without the bound | with it |
|---|---|---|
| 13,500 a second, tripled for 4 s | 13% were still not served within a second, 6 s later | all were |
| 18,000 a second, tripled | not run; at 22,000 a call went unanswered for 3 s | goodput 10,000 to 42,000, and 97% within a second 6 s later |
| 18,000 a second, and a zone is lost, which leaves no room | 7,800 a second after 5 s, and then a call went unanswered | 17,500, with 73% within a second |

## Long round trips

`long_and_uneven_round_trips_get_nobody_refused` allows 48 refusals. It proved chaotic: small changes gave from 2 to 3,095. Each row has the changes above it, and four to eight seeds.

| change | refusals |
|---|---|
| at first | 17, 112, 184, 384 |
| One burst brings in no limit for the whole worker. | 14, 20, 287, 868 |
| A leader and a quiet anchor get the extra time too. The attempts that were given up fell from 1,600 to between 20 and 900. | 3, 5, 29, 80, 87 |
| A write leaves a late leader three times its lateness, and not always a second. | 0, 0, 2, 2, 225, 1,129 |
| A demand that is served is soon usual. | six of 0 to 2, 67, 1,353 |
| Windows shrink gently while replies are late, and lateness is counted from the longer timeout. | 1, 2, 32, 1,607 |
| The usual rate outlasts a stall. | 0, 0, 10, 22 |

The sixth row showed nothing by itself, because the bad run was taken for a surge, in which its rules do not apply. Treating a late ping exactly as a slow commit was tried too. It left too little margin for a leader that is 200 ms late, which a test refused.

## The promise in a bulk load

[An exception](bounded-lag.md) had kept a slow disk's leaders in a bulk load, and sent other leaders away for minutes. It broke a promise, and is gone. Under heavy writing a disk must instead be late for three seconds, which is as long as the promise allows.
A slow disk then loses its leaders after 3.5 s. On nine uneven machines, 54 shards changed leaders 14 times in two minutes, where they had 47 to 81, and 12 times in a bulk load.

## Low priority

Three real nodes on one core gave a job of pipelined writes 53,000 a second at low priority, and 52,000 without. Its few large requests make little pressure, and the wait for a core is left out of that.
A job now also [gives way to the delay](../../core/coordinator/src/admission/players.rs) of the other requests at its coordinator. In the simulator it takes the p99 from 15 to 23 ms, and gets 24% of the capacity, where it took it to 24 and got 26%.
On that one core, in one run each on a busy machine, the job now gets 25,000 a second. The trades' median is 15 ms beside it, where it was 25 and calm is 7. **Their p99 is still 49 ms against a calm 14,** so the aim of twice is missed there.

## Wrong guesses

- **That a worker's own pressure, which counts against all of its shards, was the cause.** Leaving it out changed nothing among 12 or 20 nodes, so it stays.
- **That less admission would cure it.** It only put the collapse off by two seconds.

## What is left

- Nothing was deleted. The marks of resends are what ends a surge among clients that resend, and the simulator's overload runs lack them. So a simulated load that starts at once above capacity stays a surge, and decays.
- Of 40 fresh overload seeds from 72,000, on three or four nodes, 35 passed before the changes for surges, long round trips and low priority. Four of the failures have mixed transactions or bundles, and one has races. Long surges and wide clusters were not sampled.
- Seed 16, a pause at 70% load, has little margin. The node that returns is half idle for three seconds, until it is steady enough for its leaders.
- A job on a coordinator that has no other clients heeds only pressure. A low request still does not yield in a hot key's line or in the room for large writes.
