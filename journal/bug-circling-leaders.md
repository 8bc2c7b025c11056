# A load that slowed each of its leaders went round the nodes for good

A hot shard that made its leader look slow was moved every seven seconds without end, where the hold-down should have made such moves ever rarer.

**How it showed.** With three detectors, and a delay that follows one shard's leader, there were 43 moves in every five minutes. Before [the fix for a second slow node](bug-second-slow-node.md) there were 16, 5, 1 and 3. It was not run on real nodes.

**The cause.** That fix ends a node's hold-down when a neighbour becomes slow. The neighbour that takes over such a load always does, so no hold-down ever ran its length.

**The fix.** A node ends a hold-down early only once in ten minutes. There are now 16, 6, 3 and 3 moves.

**The test** is `a_load_that_slows_each_of_its_leaders_moves_ever_more_rarely`.

**Wrong guesses.** None.

**The cost, and its fix.** A node that had made way, and was held down again within ten minutes, shielded any second slow node until that hold-down ended.
But a load that has moved makes its new leader late at once. So the limit now applies only if some neighbour has been late ever since the first ten seconds after the node was found slow.
The test is `a_node_that_has_lately_made_way_for_a_slow_neighbour_does_so_again`, and the moves above are unchanged. A load that takes over ten seconds to slow each leader goes round at that pace. No format changed.

**What is still open.** If a neighbour really falls sick within those ten seconds, twice in ten minutes, it keeps its leaders the second time until the hold-down ends. The shards go on serving.
`a_node_that_twice_becomes_slow_just_as_it_takes_over_is_found_both_times` is an expected failure.

No detector can avoid both this and the circling. In either case one node gets well as its leaders leave, and the next is late from when it takes them, so every measurement is the same until the leaders move again.
A detector that always moves them within 5 seconds therefore moves a hot shard that often for good, and each move pauses the shard and restarts any backup. One that ever waits leaves them on a sick node for that time.
