# One end went back to a link that still lost large packets

A node that had adopted a relay for mere silence was never told what its peer had found, so small pongs brought it back to the bad link.

**How it showed.** In `tools/defects/half_mended_link.py`, a cut link comes back but loses large packets. One end returned to it about six seconds after relaying around it. In two runs of a like case, requests were still held up about five seconds or more after the change.

**The cause.** A lost [padded ping](large-packets.md) holds up its sender's pongs too, so the other end may adopt a relay first. Only an adoption said that a link loses large packets, and an end that follows one sends none.

**The fix.** Every ping that keeps up a relay says so too.

**The test.** `a_node_learns_from_its_peers_upkeep_that_small_pongs_do_not_mend_their_link`.

**Wrong guesses.** Answering the adoption with another would tell the peer only once, and that ping can be lost.

**The cost.** Those pings take a byte more, so the format between nodes changed.
