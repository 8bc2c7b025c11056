# Two of three nodes can be called slow at once

Delays that move between nodes within seconds got two of three called slow until a hold-down ended, and now do so only until the two hear of each other.

**How it showed.** Three detectors were given three sets of random delays in quick succession. In 24 of 2,500 such runs, two were slow for two seconds or more, typically for three and a half.
It was 3 runs before [the second fix for a second slow node](bug-second-slow-node.md). With twenty changes in a run, the longest spell was 8 seconds among three nodes and 19 among five. It was not run on real nodes.

**The cause.** The limit counts only the neighbours that already say that they are slow, and it stops only a suspicion that has yet to begin. So two suspicions that begin before either node says so can both succeed.

**The fix.** [A node applies the limit to itself](../core/placement/src/slow_nodes.rs). It accepts no suspicion while too many of its neighbours say that they are slow.
If it has already accepted one, it counts only the neighbours with lower IDs, and ends its episode at once if they are too many. So of two that clash, exactly one gives way.

| random changes of delay | runs with too many slow for two seconds, before and after | the longest spell, before and after |
|---|---|---|
| 3, among three nodes | 25 and 0 of 2,500 | 4.0 and 0.9 s |
| 20, among three nodes | 95 and 0 of 500 | 12.9 and 1.1 s |
| 20, among five nodes | 246 and 0 of 300 | 30 and 1.4 s |

**The test** is `more_than_a_minority_are_slow_only_until_they_hear_of_each_other`.

**The cost.** The node that gives way may be the slower one. A node is now also kept from being slow by its own neighbours' count, and not only by that of its accusers. After those runs, a lone slow node was found as soon as before on average. No format changed, and it was not run on real nodes.

**What is still open.** Both are slow until a report has passed between them, which takes up to a period and the delay of one message. Being called slow only moves a node's leaders, so no answer is wrong.
`only_one_of_three_is_slow_although_the_delay_moves_quickly` is the expected failure. It now looks every millisecond, since it would miss so short a spell by looking twice a second.

**What was tried for that.** Each node counted its own suspicions towards the limit, so that no node accused two of three at once. With the fix, that left no overlap among three nodes, but it left some among five, and one slow node in 2,500 was found only after 5 seconds.
A node could also spend its one suspicion on a slow link for good, and then never accuse a neighbour with a slow disk. That was argued and not run. A missed slow node is worse, so it was undone.
