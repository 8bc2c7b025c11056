# A slow node gave way to a slow neighbour, and was never called slow

A fix for too many slow nodes kept a second slow node from being found in a cluster that had grown, so it was undone.

**How it showed.** Detectors with and without [that fix](two-slow-of-three.md) were given the same random faults. In clusters that had grown from three nodes to six, two nodes were delayed, or given slow disks, one after the other.
Without the fix both were found in all 60 runs of each kind. With it, one was still not called slow after 30 seconds in 6 of them. If the sixth node was a small one that had joined five, it was 10 of 60, and the node that had been found first could be called well again.
A lone slow node suffered too, just after a spell of random delays: among ten nodes it took 5 seconds or more to find in 11 runs of 60, instead of 5. None of this was run on real nodes.

**The cause.** Copysets overlap in a cluster that has grown, so one node has three neighbours while its accusers have five. They have room for two slow nodes, but the fix had the accused count its own neighbours, where there is room for one.

**The fix** was to undo that one. The old bug calls too many nodes slow until a hold-down ends, and needs delays that move within seconds. This one needed only two slow nodes, and lasted as long as they did.

**The test** is `two_slow_nodes_are_both_found_in_a_cluster_that_has_grown_from_three_to_six`.

**Wrong guesses.** A node might give way only if at least half of its neighbours are slow. That mended the clusters of six, but still lost slow nodes among ten and eleven, and in one run it took 26 seconds to find a lone slow node that had been found in 3.
Clusters that are formed at their full size hide the bug, since all the nodes of a copyset then have the same neighbours.

**The cost.** Two of three nodes can again be called slow until a hold-down ends. No format changed.
