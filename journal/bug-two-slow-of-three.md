# Two of three nodes can be called slow at once

Delays that move between nodes within seconds can get two of three called slow, until a hold-down ends.

**How it showed.** Three detectors were given three sets of random delays in quick succession. In 24 of 2,500 such runs, two were slow for two seconds or more, typically for three and a half.
It was 3 runs before [the second fix for a second slow node](bug-second-slow-node.md). With twenty changes in a run, the longest spell was 8 seconds among three nodes and 19 among five. It was not run on real nodes.

**The cause.** The limit counts only the neighbours that already say that they are slow, and it stops only a suspicion that has yet to begin. So two suspicions that begin before either node says so can both succeed.

**It is still open.** No fix was tried. Being called slow only moves a node's leaders, so no answer is wrong.
`only_one_of_three_is_slow_although_the_delay_moves_quickly` is the expected failure.
