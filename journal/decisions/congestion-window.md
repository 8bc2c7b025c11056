# One window for the whole worker, which sees a full network

**Conclusion.** The window is now the worker's permit in [the one queue](one-queue.md), with the same law. When requests have surged and round trips show a changing delay, a worker limits its requests in flight to all shards together. With it, 96 nodes on a full network kept most of their capacity in a fourfold surge, and recovered in under 10 s. Without it they fell to no commits.
Those runs came before the last tuning. [A later entry](surges-and-stalls.md) has the runs since then, and the simulated backlog no longer has [bad seconds](#what-is-left) or elections.
It works only because leaders also stop repeating ReadIndex rounds in a late cluster.

**The problem.** Nothing limited new requests on a full network, and the [first pacer](lateness.md#why-the-pacer-was-left-out) throttled clusters that load had not made late.

## Simulated designs

These are single runs of 24 nodes with a capacity of about 880 requests a second, or 710 with a cap for each node. The backlog follows a fourfold surge of 4 s, from clients that never give up. An overload is twice capacity, for 16 to 60 s.

| design | worst second of the surge | of the backlog | overload | after a load of 80% | with a cap for each node |
|---|--:|--:|--:|--:|--:|
| a window that lets the calm rate through (`eded0491`) | 361; 462 | 675; 224 | 599 to 200 | 243 to 161 | 200 to 404 |
| opened by a surge, and each round trip judged by its own change | 438; 598 | 35; 250 | 234 to 335 | 252 to 307 | 339 to 469 |
| the change judged over all peers | 489 | 242 | 397 to 575 | 326 to 476 | 166 to 525 |
| no window, and a grace for ReadIndex rounds | 279 | 93 | 361 to 632 | 360 to 617 | 96 to 734 |
| the window and that grace | 729 | 596 | 594 to 736 | 556 to 652 | 609 to 834 |
| **and twice the weight for change, and a lease of 1 s** | 719 | 770 | 618 to 754 | 521 to 637 | 706 to 824 |
| half the target, slower growth and more weight for change | 719 | 801 | 702 to 764 | 694 to 708 | 182 to 710 |

The last design also kept only two thirds of a load when every link had lengthened. Why it did badly with a cap for each node was not found. These runs had a least window of one.

When every link became 50 ms longer each way just as the load rose from 100 to 1,000 a second, the chosen design served 277, 630, 1,334 and then all. With no window the first second had 734. The first pacer served 135 of a steady 500 for 25 s.

## Real nodes

This is `scripts/surges packets` with the generator of `fd0a86f8`, beside builds on most cores.

| build | capacity | worst second of the surge | recovery, s |
|---|--:|--:|--:|
| held refusals and the grace for rounds, but no window | 559 | 40, and then 0 for seconds | 14 |
| a least window of one | 580; 588 | 241; 219 | 10; 10 |
| opened at 30 ms and not 50, with slower steps | 536; 494 | 411; 481 | 9; 9 |
| a least window of one, and replies that share packets | 504 | 185 | 9 |
| a least window of two | 548 | 637 | 9 |
| **that, opened at 40 ms** | 559; 446; 342 | 450; 901; 815 | 9; 7; 7 |

The script called the last two runs no overload, since over half of the surge was served. Its closed loop finds about half of what these nodes serve when they batch. Sharing packets among replies showed no gain by itself in its one run.

The case `cpu`, of 240 nodes on six cores, is not shown to hold. With held refusals alone it had seconds without a commit, and did not recover. With the window, its worst seconds were 810 and 628 against capacities of 462 and 389, and it recovered in 4 and 5 s. But the script called both runs no overload, as it did a run without the window that recovered in 2 s.
In eight later runs on the busy machine, `init` got no answer, with `279593a1` too. The nodes were searching for relays before they had heard enough peers for a measure.
The case `fleet` held once with 120 nodes, which loaded with default options and recovered in 3 s. It was not run with 1,000.

## Why it is built so

- **A window, and not a rate.** At five trades a second, a node needs over half a second to hear 15 peers. A rate that is a fifth too high adds 100 ms of queue meanwhile, and a window adds none.
- **A mean, and not a median.** With windows, the queue gathers at the one fullest link, which a median does not see. The greatest figure is left out, so one slow peer adds nothing.
- **A surge must come first.** That is what keeps a zone that is suddenly distant from opening a window.
- **Strangers.** Among 1,000 nodes, most round trips are the first to their peer. A peer is taken to be no further than the farthest that is well known, until it has been timed for 15 s.
- **A busy worker allows more.** Forty machines at their peak had round trips of tens of milliseconds, and must not be throttled for that. This allowance is reasoned, and was not measured on such a fleet.

## Wrong guesses

- **That a small enough window empties the network.** With one request in flight on each node, lateness still rose to 590 ms. Counting messages showed 4,500 ReadIndex messages a second, against 1,700 at capacity. A leader with any round open asked every follower again on each tick.
- **That the calm rate is always safe to let through.** After a load of 80% it kept the network full for good.
- **That a window may always double.** Once replicas were in cells, single windows grew to between 100 and 500 while the mean was 8, and the next second kept 37% of capacity. A node's death left 48%. So growth is additive unless there is no queue at all, and the target is 20 ms in place of 30. **The runs on real nodes are all from before this change and the next two.**
- **That the grace would last while windows were open.** Small windows gather the queue on one host, the peers then disagree, and the grace fell from 630 to 150 ms in a second that kept a third of capacity. So with a window open, the grace for rounds follows the worker's own queueing. That did not end such seconds, and showed no gain by itself.
- **That twelve extra requests are a surge.** At 20 a second they come by chance, and a zone that had become distant then opened a window. The margin grows with the square root of the rate.
- **That the smallest window is the safest.** Real nodes batch, so they serve more with a longer queue, and the worst second was the one in which all windows were at one.

The grace that [remained between distant zones](lateness.md#a-grace-that-remains) went once a probe said how long it had been held, so that drift could be allowed for.

## What is left

**Single seconds of a long backlog keep only a quarter to a half of capacity.** The test of that passed before replicas were placed in cells, and has since failed with 37%, 49%, 33% and 23%, through three changes. It is kept as an expected failure. Windows were small in the last such second that was traced, and two leaderships moved in it, so the slow-node detector is the next suspect.
In a simulated backlog of 25 s, a dozen leaderships moved although no node was at fault. After a long overload, a load of 80% was still not served in full 4 s later.
This adds one limiter, and made none needless: the others guard single shards, keys, turns and pings, and all must work in clusters too small for this measure.
All three cases of `scripts/surges`, the process tests and the overload seeds have yet to be run on the final build.
The three probers were not merged. Lateness needs no ping, and a [later merge](one-prober.md) of the others gained too little to keep.
