# A load that slowed each of its leaders went round the nodes for good

A hot shard that made its leader look slow was moved every seven seconds without end, where the hold-down should have made such moves ever rarer.

**How it showed.** With three detectors, and a delay that follows one shard's leader, there were 43 moves in every five minutes. Before [the fix for a second slow node](second-slow-node.md) there were 16, 5, 1 and 3. It was not run on real nodes.

**The cause.** That fix ends a node's hold-down when a neighbour becomes slow. The neighbour that takes over such a load always does, so no hold-down ever ran its length.

**The fix.** A node can end three hold-downs early, and regains one of those every ten minutes. There are now 16, 6, 3 and 3 moves.

**The test** is `a_load_that_slows_each_of_its_leaders_moves_ever_more_rarely`.

**Wrong guesses.** At first a node could make way only once in ten minutes, which shielded the next slow node. The tests of that are `a_node_that_has_lately_made_way_for_a_slow_neighbour_does_so_again` and `a_node_that_twice_becomes_slow_just_as_it_takes_over_is_found_both_times`.
The limit was then lifted for a neighbour that had been prompt ten seconds after it took over. But a load that came in bursts, or took longer than that to slow its leader, then moved about 25 times in every five minutes, for good.
`so_does_a_load_that_comes_in_bursts_or_takes_a_while_to_slow_its_leader` fails with that rule.

**The cost, which is still open.** A node that has used up its early ends shields a slow neighbour until it regains one, or its hold-down ends. The shards go on serving.
`a_node_makes_way_for_a_slow_neighbour_four_times_in_ten_minutes` is an expected failure. No format changed.

No detector can avoid both this and the circling. In either case one node gets well as its leaders leave, and the next is late from when it takes them, so every measurement is the same until the leaders move again.
A detector that always moves them within 5 seconds therefore moves a hot shard that often for good, and each move pauses the shard and restarts any backup. One that ever waits leaves them on a sick node for that time.

The moves that remain break the guarantee that a busy node is never called slow. `a_node_whose_own_hot_shard_delays_its_link_is_not_called_slow` is an expected failure.
