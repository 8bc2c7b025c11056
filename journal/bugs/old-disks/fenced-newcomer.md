# A newcomer that was fenced before it had a map never joined

A node that the map had admitted, but that had yet to receive it, ignored the news that it was fenced or lost, so it now heeds that without a map.

**How it showed.** Seed 1573 broke `Recovers` at commit `2eeed288`. The cluster was `HEALTHY` with four nodes, and a fifth said `NO CLUSTER` for ever.

**The cause.** The newcomer's greeting got through, but nothing that was sent to it did. A node without a map answers no poll, so `trust-disk` fenced it as absent. From then on each greeting drew `DeclaredLost` in place of the map, and the agent took that only from the cluster whose map it held. Neither side ever did anything else. The check and the simulated operator were right.

**The fix.** A node without a map takes the notice if it names that node. It does what it would do on finding the same role in its first map: if fenced it starts as a new node, and if `recover` declared it lost it exits. It has no history to compare and no replica to lose.

**The test.** `a_newcomer_that_is_fenced_before_it_has_a_map_joins_as_a_new_node` failed just as the seed did. Later commits changed the seed's course, so the seed itself shows nothing.
