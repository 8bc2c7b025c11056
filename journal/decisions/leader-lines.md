# Admitting a hot key at its leader

**Conclusion.** A full lock's leader keeps one line for all coordinators and hands out the room, and the windows that each coordinator guessed for a key's writes are gone. That is fair, and it takes fewer limiters.
**The aim of 97 passing overload seeds in 100 was missed: [82 pass](#what-is-left).** Twelve of the 18 that fail are not prompt even before their trouble begins, because a lock's turns take too long, which no admission changes. [A later entry](races-and-turns.md) has further attempts, and the latest count.

**The problem.** [Three](overload.md) [earlier](admission-control.md) [designs](pressure.md) tuned a window for each key in each coordinator. A third of fresh overload seeds failed, and [one node's callers could starve](../bugs/load/starved-coordinator.md).

## Why the seeds failed

Seeds 144000 to 144143 have every pairing of traffic, trouble and size of cluster. With the windows, 43 of them failed, and about 37 did at `6d8c840b`.

| traffic | failed, of 18 | cause |
|---|--:|---|
| mixed steps on four keys | 11 | Seven have packets of 3 ms, and all but one of those were not prompt before any trouble. With 240 coordinators, attempts also deadlocked, since one that only added to a key was never told that it was hot. |
| races | 9 | Losers were refused before they could be told that they had lost, or took turns of the shared keys. |
| two numbered keys | 8 | A delegation closed after 10 ms even if nobody else wanted the counter, so buyers moved in convoys. After a stall, windows starved the keys while cores were idle. |
| bundles | 8 | At 3 ms the turns of several anchors exceed 100 ms. With 240 coordinators the median of a surge is too long. |
| cold keys, and the drop | 4 | Three fall below the floor of capacity on the slowest cores, two of them with no hot key at all. One is barely short of prompt. |
| one numbered key, and shared sums | 3 | A stall's backlog drains too slowly, or turns are long. |

So there are two kinds of hot key. Waiters that share a lock are served in groups, and admitting fewer mostly makes the groups smaller. Only those that hold a key alone form a queue that admission can shorten.

## Options

| option | what became of it |
|---|---|
| A window for each key in each coordinator | The design until the parent of `6d8c840b`. |
| Let everybody wait in the lock | Kept for those that share a lock or race for it, up to 1,024. For exclusive holders it was argued and not built: each holds its other keys while it waits, and 240 coordinators make seconds of turns. |
| A ticket from the leader for each request | Argued and not built. A surge of 60,000 requests a second would cost the leader more than its core. |
| One demand for each coordinator, in order of its oldest request | **Chosen.** It costs two messages for each grant, however much is offered, and nothing until a lock is full. |

[Load control](../../docs/internals/load-control.md#hot-keys) describes it.

## What each change gained

These are single runs of seeds that had failed, with long surges cut to 10 s. Any change reshuffles a run, so a difference of two or three seeds is noise. Some changes were measured only together.

| change | result |
|---|---|
| A delegation stays open for a second unless somebody waits, with the keys' windows no longer adjusted | The median of five surges on two numbered keys fell from 138 to 184 ms to 48 to 78, and their capacity rose by a third or more. |
| Adders are told that a key is hot, an attempt that waits out of order gives way unwounded, every next holder confirms its anchor early, and the graces are 150 ms | Shared sums in seed 144130 went from 63% prompt to 100%. Mixed steps in seed 144125 went from 566 a second to 2,236. |
| The line, with racers turned away like any others | 10 of 15 seeds of races failed. |
| That, and a guarded key is locked before the shared hot keys | 5 of 15 failed, but the closed loop's rate fell by up to half. |
| Racers wait in the lock, and have their guards tried in whichever queue they wait | 4 of 15 failed, and the rate came back to within a fifth of the windows' or better. With the windows, 9 failed. |
| A crowd that waits for a moving lock keeps its places in the shard's window | The median of seed 144099 fell from 221 ms to 106, and that of 144111 from 176 to 120. |
| An ordered attempt's grace after a wound is 200 ms and not 50 | Seed 144125 recovered from a death, where 22% had been prompt. |

## On real processes

Three nodes and the generator shared three cores of a very busy machine, in closed loops of 3 or 4 s. The runs alternated, and their noise is larger than any difference but the first.

| | windows | the line |
|---|---|---|
| `starved_coordinator`: the nodes' commits; the longest wait | 1,090, 258 and 1,123; 5.3 s | within 2% of each other; under 2 s in five runs of five |
| `drop --numbered --fee`, commits a second | 10,017; 11,011; 5,660 | 9,501; 10,277; 6,250 |
| the same, µs of CPU for each | 215; 140; 282 | 205; 139; 241 |
| `peak`, commits a second | 2,828; 2,755; 2,244 | 3,039; 3,150; 4,654 |
| `swap` * | 3,625; 2,152; 3,114 | 4,096; 2,082; 2,781 |
| numbered bundles * | 6,356; 8,389; 7,129 | 6,463; 6,314; 5,854 |
| `drop --numbered --fee` * | 12,539; 17,576; 10,153 | 11,122; 13,299; 7,998 |
| `peak` * | 6,352; 6,212; 5,573 | 6,098; 3,880; 3,962 |

In the rows marked *, the build with windows is also from before scripts and other changes. The newer build was about a fifth slower there, and why is not established. In profiles of that pair's drop, admission took 1.6% and 1.5% of the time, and jobs and locks 3.0% and 2.9%. Races for listings were run only in the simulator and in scenarios.

Release builds of `fd0a86f8` and of `4ea37df2`, which has the line and other work on speed, later ran `drop --async --numbered --fee` in turn, with 1,024 callers for 6 s. Each node had one core of a busy machine, and the answers were not checked.
The old build committed 35,707, 31,730 and 36,702 a second, and the new one 41,753, 36,277 and 37,908.

## Wrong guesses

- **That the failures were mostly admission's.** The line alone mends fairness. The seeds gained most from shorter and fewer turns.
- **That a faster protocol passes more seeds.** The check offers a share of the capacity that it has just measured. At 3 ms, mixed steps in small clusters went from 260 to 800 a second to 700 to 2,600, and are further from prompt at half of that. Some stalls of two numbered keys that passed now leave a backlog too large to clear in time.
- **That any abort should close a delegation.** In a backlog many members are copies that abort, so the convoys came back. Only a retry is kept out, and only just after an abort.
- **That a line suits a shared lock.** After a stall it kept a fast counter asking for each request. Such a line ends once the lock is half empty.
- **That a grace of 200 ms was free.** `starved_coordinator` became fair, but in two runs of five a caller waited for over 2 s, while one commit came every 200 ms. A coordinator whose attempts are all waiting hears of no change of rank, so each can deadlock in turn. A waiter is now told of a new rank as it gets its lock.
- **A longer grace for delegations too.** With 200 ms seed 144037 recovered, but the median of bundles in seed 144111 rose from 120 ms to 337.
- **Locking in order of shard.** Nine of ten hard seeds still failed.
- **Taking a tiny window's standing queue for overload.** Three medians fell by under a tenth, which was not worth another rule.

## The start of a flood on many nodes

With 24 coordinators, a flood for one numbered key made its leader's turns reach 70 to 100 ms before the windows shrank. Pressure rises slowly in a large cluster, and more slowly still when two hot shards pass a convoy back and forth and each rests half of the time.
That leader took its own turns for a late network, and stretched its timeouts, in three seeds of four. Lateness now leaves out a worker's longest recent turn, and none of eight seeds stretches any.

The overshoot remains. These were tried on four seeds each, and none was kept, since each also throttles sooner on machines that jitter.

| change | longest turns, ms |
|---|--:|
| none | 60 to 96 |
| hot windows may not be overdrawn after one queue | 57 to 105 |
| they grow by at most a quarter in a round trip | 31 to 53 |
| they grow a quarter as fast | 27 to 38 |
| that, a sixteenth of the share, and full steps down | 15 to 33 |
| pressure is averaged over a half or a quarter of the time | 31 to 52 |

## Surges of races

The line answers fewer of a race's losers than it could. In seed 900000100 it commits 43 a second and gives about 340 final answers, where [the windows](../bugs/load/unanswered-racers.md) gave 19 and 1,650.
Tracing each prize in two smaller seeds showed two causes. Only the winner's coordinator hears in time that the race is over. And a racer reaches the lock several round trips after it was given room, so the room doubles meanwhile, and winners then queue for over 100 ms.

These were tried on ten surges of races among three or four coordinators, once each, with long surges cut to 10 s. None was kept. The measured capacity, and so the size of the surge, varies by a third from one build to the next.

| change | failed, of 10 | |
|---|--:|---|
| none | 7 | |
| racers pass a line that is not overloaded | 5 | With the next change as well, 8 failed, so the gain is probably noise. |
| one of each crowd of queued racers is checked at every sweep | 4 | Three of its passes only had a lower capacity. |
| that, and checks go on up to twice the pressure | 5 | |
| crowds are checked, and all racers for one key share one request's room | 8 | A loser costs far more in a lock than in a read. |
| crowds are checked, and the room never doubles | 3 | A flood that shares the lock would get two requests in each round trip. |
| the room doubles only once the lock has had no waiter for 30 ms (`81082474`) | 5 | Final answers rose by about a fifth. But with 240 coordinators four of six seeds failed where two had, and one backlog kept growing. |

Passing, crowds and shared room are in `43f22056`.

For surges among 240 coordinators, doubling the pressure on calls that had waited for a lock took the median of seed 144111 from 118 ms to 95, and that of 144101 only from 115 to 112. It was not kept either.

## The count

Five things limited the writes of a key: its window in each coordinator, the lock's pressure with its target of delay, a cap of 64 exclusive waiters with a backoff, a rule that refused them behind a late queue, and a slow node's throttle.
Three do now: the line, that throttle, and the rule about a late queue. The rule stays because a line holds back only first attempts. The bound of 8,192 on a lock's queue and the window for a key's readers are in both designs.

## What is left

Fresh seeds 776909 to 777008 were run once at `008dd04a`, with unchanged limits. A third have 240 coordinators, though none of those has a long surge, which often failed in tuning. All 18 failures are of goodput or latency. No answer was wrong, and no client that resent went unserved.

| seeds | failed | cause |
|---|--:|---|
| bundles at 3 ms: 776911, 776919, 776943, 776959, 776983, 776991 | 6 of 6 | A lock's turn takes seven packets, and a counter serves one anchor in each. Before any trouble, 69% to 95% are prompt. |
| mixed steps at 3 ms: 776917, 776925, 776949, 776997 | 4 of 4 | The same, and each turn of one key includes a wait for every turn of the next. Before any trouble, 35% to 70% are prompt. |
| mixed steps at 0.5 ms: 776957, 777005 | 2 | Those nested turns again. Before any trouble, 84% and 87% are prompt. |
| a surge of mixed steps among 240 coordinators: 776989 | 1 | Its median is 106 ms. In similar seeds, each coordinator saw so few requests that it took over a second to find the overload. |
| surges of races: 776924, 776932, 776988 | 3 | They keep 58%, 67% and 26% of their final answers. In similar seeds, the losers were refused before their winner had committed, or before their coordinator had heard of it. |
| the drop on three of the slowest cores: 776926, 776974 | 2 | Capacity is 7% and 8% below its floor. In the first, one node's core is full and next to nothing is retried, so a purchase costs too much CPU. |

A key has one line in each coordinator. If two fields of a hash are both full, the second's requests wait in its lock.

At `c55cf78e`, four seeds kept the design out of a release, and the line was the cause of none. Overload seeds 23 and 900000037 were [stalls of the locks](../bugs/load/hot-key-stalls.md), which the grace of 200 ms had only hidden.
Overload seed 0 [counted refusals as pressure](../bugs/load/two-surges-near-limits.md), and seed 108 [waited again for a lost anchor](../bugs/transactions/patience-restarts.md).
