# A load that slowed each of its leaders went round the nodes for good

A hot shard that made its leader look slow was moved every seven seconds without end, where the hold-down should have made such moves ever rarer.

**How it showed.** With three detectors, and a delay that follows one shard's leader, there were 43 moves in every five minutes. Before [the fix for a second slow node](bug-second-slow-node.md) there were 16, 5, 1 and 3. It was not run on real nodes.

**The cause.** That fix ends a node's hold-down when a neighbour becomes slow. The neighbour that takes over such a load always does, so no hold-down ever ran its length.

**The fix.** A node ends a hold-down early only once in ten minutes. There are now 16, 6, 3 and 3 moves.

**The test** is `a_load_that_slows_each_of_its_leaders_moves_ever_more_rarely`.

**Wrong guesses.** None.

**The cost, which is still open.** A node that has made way, and is held down again within ten minutes, shields a second slow node until that hold-down ends, as every node used to. The detector cannot tell a new fault from a load that has moved. The shards go on serving.
`a_node_that_has_lately_made_way_for_a_slow_neighbour_does_so_again` is an expected failure. No format changed.
