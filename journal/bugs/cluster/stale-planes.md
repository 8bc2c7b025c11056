# More threads left relays with no layout

After nodes came back with more than six threads, one restart or broken link made healthy shards unavailable with no end.

**Who found it.** An independent model's test of the network between nodes.

**How it showed.** In `tools/defects/more_threads_then_restart.py`, 222 of 714 writes through one of 51 nodes got `UNAVAILABLE`, while `status` said `HEALTHY`. In `more_threads_then_broken_link.py`, half of a node's workers were never relayed round a broken link.

**The cause.** A node had a *plane* of links for every six workers. The layout of each further plane depended on the members' threads, but was rebuilt only when members, cells or zones changed. Relays with no layout dropped frames.

**The fix.** The further planes are gone, and a node has one transport. What they gained had [never been measured](../../decisions/light-load.md).

**The tests.** They are the two scripts. No Rust test is possible, since the code that failed has been removed.

**The cost.** One thread at a time runs all of a node's links, which may limit a node with many more than six workers. That has not been measured either. The greeting between nodes changed.
