# Reports and padding keep a thin network full

This bug is open: after a cut of three seconds, idle nodes filled a switch of 10 Mbit/s for good with their remedies for dead links.

**Who found it.** [A run of the scripts that depend on timing](../simulator/seeds-before-0-3-0.md#the-last-runs). `tools/defects/ping_storm.py` had passed since [an earlier storm](ping-storm.md), and failed with the grid.

**How it showed.** All 16 shards were unavailable a minute later.

**The cause.** The switch carries 78 KB a second for each node. Even with the first remedy below, each wrote 27 to 57 KB of reports of dead links, and up to 60 KB of padding on new connections. The losses killed further links, which called for more of both.

**The attempt,** which is in `7a1001bdd`, `c49fc49d9` and `16bf467b9`, and has been taken out again, had these remedies.

- A link whose peer was out of all reach comes back with no padding, since it did not fail alone.
- A node with many dead links, whose reports keep changing, waits up to 3 seconds between them.

The script then ended after 25, 25 and 28 seconds in all, of which about 12 pass before the switch is mended.

**Wrong guesses.** The first remedy alone left the switch full in both of two runs. The second was not tried alone.
In `c49fc49d9`, a node whose padded connections kept failing also waited up to 4 seconds before it dialled more. Mended links then came back too late for `broken_links_are_survived_in_larger_clusters`, and the script passes as quickly without that.

**Its tests.** `core/transport/tests/grid/storms.rs` had one for each remedy. In bytes a second for each node, they fell from 49,000 to 14,000, and from 11,600 to 5,900.

**Its cost.** While many of a node's links keep failing, other nodes hear of a change up to 3 seconds later. After a node has been out of reach, a link to it that loses large packets is trusted until it has lost one.

## What is left

An independent model's test of the attempt showed that it only moved the limit. Twenty nodes on the same switch still stopped, and so did sixteen on 7 Mbit/s.
It also made a new bug. A node that loses large packets on all of its links came back unpadded every time, and was given leaders, with 33 elections in 75 seconds. `leaders_return_to_node_without_jumbo_frames` guards against that. Waiving the padding only once has not been tried.

The same test found that such a node is often not replaced under writes of 2 KB, with or without the attempt, and in `46479ff47` too. That is `node_without_jumbo_frames_is_never_replaced`, whose cause has not been traced. It does not fail in every run.
