# A node with no layout looked like a perfect relay

A newcomer whose disk hung was chosen as a relay and dropped what it was given, so other nodes refused writes to healthy shards.

**Who found it.** An independent model's test of the network between nodes.

**How it showed.** In `tools/defects/stalled_newcomer_drops_relayed_frames.py`, a quarter to a half of 80 nodes got errors, with no end. Nothing in `status` or the metrics showed why.

**The cause.** A node's first map, and a change of cells alone, could wait for a save before they reached its transport. Nodes reported only dead links, so one that knew of no links reported nothing wrong.

**The fix.** Every map that a node hears of reaches its transport at once. Besides, a node that may not know the ways withdraws as a relay, and floods that with its report. It does so if its layout lacks it, or has stood for 10 seconds while most of its peers had another.
That is sooner than the others stop allowing for an old map. A withdrawn node is only ever the last relay, for a neighbour that has no other way.
`frames_dropped_total` counts dropped frames, and `status` names each relay that has lately dropped some.

**The tests.** `a_newcomer_lays_out_its_links_by_a_map_that_its_disk_never_saves`, and those of `core/transport/tests/grid/relays.rs`.

**What was not chosen.** Each node could list all its working links. A report would then be about nine times as long among 1,000 nodes, and every new connection is told all reports.

**The cost.** A report has one more byte, and a link carries 13 bytes for each change of layout.

**The first form of the fix** made such a newcomer say 200 on `/serving`, since the probe went by its address book. An independent model's test showed that, in `stalled_newcomer_says_serving`. The probe now asks whether the workers have a map.

**What is left.** A group of nodes that all miss a change of members, and are most of each other's peers, does not withdraw. Nothing probes a way from end to end.
