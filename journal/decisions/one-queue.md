# One queue, one signal and one judge of overload

**Conclusion.** Each worker has one queue, in which reads and writes wait unopened. A shard's share follows only the wait that its worker reports, and a lane refuses requests only if its own receiver is pressed.
The congestion window's separate queue and test for a surge are gone, and so are three of the four detectors of overload. Low priority and a share for resends are new. The marks of resends, the held refusals and the patience with backlogs stay.
[Load control](../../docs/internals/load-control.md) describes the result.

## The problem

On 40 machines at 400,000 trades a second, 9.6% failed while 1.4 cores of the median machine were idle. The median trade waited 40 ms for admission, and a node refused 12,000 requests a second.
In a bulk load, 12 of 20 loaders stopped because one request had been refused for a minute. The causes below were found by reading the code beside those figures and the nodes' logs. Each is reproduced in [a test](../../core/coordinator/tests/queue.rs), but their shares of the failures on those machines were not measured.

| cause | what it did | what it is now |
|---|---|---|
| A reply's time counted as pressure, as its share of the 500 ms after which it is resent. | A reply of 300 ms called for a window of 60, and one of 400 ms for 6. A routed coordinator needed about 150 on each local shard. | Only a reply of 375 ms or more counts, and that bound grows with the grace. |
| A share was a number of requests, whatever the round trip. | A distant shard was throttled at a lower pressure than a near one. | Beyond 30 ms the share grows in proportion. |
| One weak shard made its whole class overloaded. | Every other window that was full for a moment then refused after 30 ms, which is less than a round trip there. | A lane sheds only if its window has stopped growing, and waits at least a round trip. |
| A resent command needed a window that was less than half full. | A loader that kept its window full kept its own resends out for ever. | That applies only at a pressed shard, and one resend gets in for every four requests served. |
| A read was given a call after 50 ms, and a call was polled in every sweep after 100 ms. | With the median read at 111 ms and the median trade at 295, most requests took the dear path. | Both wait until a message is overdue or its leader changes. |

## The design, and the options

- **Lanes, and not one list.** In a single list, a request for a stalled shard either blocks those behind it or is passed over again at each release. So the queue has one bound, one order and one judge, and an index by the gate that is full. A gate has a lane only while somebody waits, which leaves 32 bytes for each shard.
- **A share for each shard stays the main limit.** One permit for the whole worker cannot tell a weak node's requests from the others. It is needed only where shares never fill, so it is unlimited until three replies in four report a full mailbox, or the links queue after a surge. Its law for links is the [congestion window's](congestion-window.md), unchanged but for its floor, which is now what the worker has lately served.
- **Requests for hot keys still wait as calls,** since they need a place in a line and checks of their guards. So does the first request that finds a gate full, which spares every other request a second look at its slots.
- **Low priority is a third share on each shard,** which takes every pressure for two and a half times as much. Only ordering the queue would not have done: a job on a coordinator of its own meets no player there, and would get an equal share of every shard.
- **A fixed share for resends,** and not a lottery. With one chance in 32 and refusals held for up to 2 s, between a seventh and a third of resends would still wait a minute, by arithmetic. With a share, a loader that has few resends gets them all in at their first return.

## What was not deleted

- **The patience with backlogs** (`demand.rs`). Always holding a passed-over request for 0.8 s would need no modes. But 4,096 plain connections would then be refused only 5,000 times a second, and their callers' own queues would grow without bound. It was argued and not built. The modes for a fault and for a backlog are now one question, asked in one file.
- **The marks of resends and the held refusals.** They are in the sessions, which the simulator's overload runs do not pass through, so no seed could show that they are needless. The 258,000 refusals a second at 600,000 trades fit a backlog of about 200,000 requests that is held for 0.8 s each time. That load was beyond the machines' capacity, and no order of admission would have served it.

## Figures

On 40 machines with 40 million players, in one run each, 0.46% failed at 400,000 trades a second, where 9.6% had. The median trade waited 0.7 ms for admission, and not 40. At 600,000 they committed 591,000 and 2.0% failed, where they had committed 434,000. The bulk load succeeded at its first try.
That build also had a cheaper shard, Raft and sessions, the grid and a gentler loader, and the machines were others. So the queue's own part in those gains is not known. At 400,000, nearly all refusals came from one slow machine that kept its 12 leaders.

The figures below are simulated, and each is one run.

| change | seed | before | after |
|---|---|---|---|
| A flooded worker reports half of its pressure, and not two thirds. | 0, a fivefold surge | goodput 79% of capacity | 86%, with a median of 25 ms |
| One with a backlog reports a third, and not half. | 16, a pause | 4,308 still wait after 5 s, and 92% are prompt | 364, and 100% |
| A fifth, which was not kept. | 16 | | 485, and 100% |

The first row's earlier figure is with the old admission on the grid. Before the grid, the new queue by itself changed nothing that mattered on three or four nodes. Of the seeds from 14,400 to 14,429, five failed with the old admission and five with the new, and four of those were the same.
That was expected, since those seeds have short round trips and no weak node. Three of the four have mixed transactions or bundles that are not prompt even before any trouble, which no admission mends.

With the final design, 24 of the 29 fresh seeds from 30,016 to 30,044 pass, which is 83%. **The aim of 86 in 100 is therefore not shown.** Three of the five failures have mixed transactions or bundles that are not prompt before any trouble, and two are races on nodes 3 ms apart.
Of seven more with 240 coordinators, from 30,048, five pass. The races of seed 30,052 keep 6% of their goodput, and 130 clients that resend are still waiting for their hot keys three seconds after the load has ended.

On six nodes that are 10 ms apart and now and then wait 200 ms for a lost packet, none of 47,916 requests was refused, at a p99 of 405 ms. The old admission was not run on that test.
Beside players at 60% of capacity, a job of 2,048 callers at low priority got 26% of capacity, and took the players' p99 from 15 to 24 ms. With a factor of two for its pressure, it got 29% and the p99 was 27 ms.

## What comes next

- Find out why that slow machine refused 48,000 requests a second while it used only 4.5 of its 8 cores. One full worker would explain it, since its pressure counts for every request that it coordinates.
- Mixed transactions and bundles on distant nodes fail their seeds because of their locks' long turns.
- Large writes of low priority share the room for large writes evenly with all others, and so do low requests in a hot key's line.
- Put the sessions into the simulator's overload runs, and then try to delete the marks of resends and the held refusals.
