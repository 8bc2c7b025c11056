# Two of three nodes can be called slow at once

Delays that move between nodes within seconds can get two of three called slow, until a hold-down ends.

**How it showed.** Three detectors were given three sets of random delays in quick succession. In 24 of 2,500 such runs, two were slow for two seconds or more, typically for three and a half.
It was 3 runs before [the second fix for a second slow node](second-slow-node.md). With twenty changes in a run, the longest spell was 8 seconds among three nodes and 19 among five. It was not run on real nodes.

**The cause.** The limit counts only the neighbours that already say that they are slow, and it stops only a suspicion that has yet to begin. So two suspicions that begin before either node says so can both succeed.

**It is still open.** Being called slow only moves a node's leaders, so no answer is wrong.
`only_one_of_three_is_slow_although_the_delay_moves_quickly` and `more_than_a_minority_are_slow_only_until_they_hear_of_each_other` are the expected failures.
The first looks every millisecond, so that a short spell cannot pass between two looks.

**The fix that was undone.** A node applied the limit to itself. It accepted no suspicion while too many of its neighbours said that they were slow, and of two that clashed, the one with the higher ID gave way at once.
The longest spell fell to 1.4 seconds. But where copysets overlap, [a node that really was slow went unfound](slow-node-gives-way.md) for as long as its neighbour stayed slow, which is worse.

**What else was tried.** Each node also counted its own suspicions towards the limit, so that no node accused two of three at once. That left no overlap among three nodes, but it left some among five, and one slow node in 2,500 was found only after 5 seconds.
A node could also spend its one suspicion on a slow link for good, and then never accuse a neighbour with a slow disk. That was argued and not run.
