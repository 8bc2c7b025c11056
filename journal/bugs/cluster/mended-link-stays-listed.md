# A mended link stayed in `status`

A link that left the layout while it was broken was listed until both of its ends restarted.

**Who found it.** An independent model's test of the network between nodes.

**How it showed.** In `tools/defects/mended_link_stays_listed.py`, a 49th node joins while six links are cut. Some were still listed a minute after the repair.

**The cause.** Whether the workers had been told that a link was broken was kept in the link, which was removed before they were told otherwise.

**The fix.** Ten times a second, the transport compares what the workers believe with the links that exist, and tells them the difference.

**The test.** `a_broken_link_that_leaves_the_layout_is_no_longer_called_broken`.

**The cost.** None.
