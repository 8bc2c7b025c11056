# Admitting a hot key at its leader

**Conclusion.** A full lock's leader keeps one line for all coordinators and hands out the room, and the windows that each coordinator guessed for a key's writes are gone. That is fair, and it takes fewer limiters.
**The aim of 97 passing overload seeds in 100 was missed.** Of the 144 seeds that were used for tuning, 43 failed with the windows and about 37 at `6d8c840b`. Of the fresh seeds from 288044, only 65 had time to finish, nearly all on small clusters, and 15 of them failed. Many of those that fail are too slow in the protocol itself, which no admission changes.

**The problem.** [Three](overload.md) [earlier](admission-control.md) [designs](pressure.md) tuned a window for each key in each coordinator. A third of fresh overload seeds failed, and [one node's callers could starve](../bugs/load/starved-coordinator.md).

## Why the seeds failed

Seeds 144000 to 144143 have every pairing of traffic, trouble and size of cluster. With the windows, 43 of them failed.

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

## The count

Five things limited the writes of a key: its window in each coordinator, the lock's pressure with its target of delay, a cap of 64 exclusive waiters with a backoff, a rule that refused them behind a late queue, and a slow node's throttle.
Two do now, which are the line and that throttle. The bound of 8,192 on a lock's queue and the window for a key's readers are in both designs.

## What is left

- Mixed steps and bundles at 3 ms fail in nearly every seed, which is about one seed in twelve. A lock's turn takes seven packets, and 99% cannot wait for several turns within 100 ms.
- A key has one line in each coordinator. If two fields of a hash are both full, the second's requests wait in its lock.

At `c55cf78e`, four seeds kept the design out of a release, and the line was the cause of none. Overload seeds 23 and 900000037 were [stalls of the locks](../bugs/load/hot-key-stalls.md), which the grace of 200 ms had only hidden.
Overload seed 0 [counted refusals as pressure](../bugs/load/two-surges-near-limits.md), and seed 108 [waited again for a lost anchor](../bugs/transactions/patience-restarts.md).
