# A node with the only copy of a lost split waited in silence

A node's own disk, put back after an older copy was trusted, ignored the cluster's map and never said that it had diverged.

**Who found it.** An independent model's test of disks and the operator's tools.

**How it showed.** Nothing said `DIVERGED`, though the node had the only copy of 300 keys.

**The cause.** A node takes no map that lacks one of its groups, and it dropped such a map without a word.

**The fix.** If that map descends from the node's own through a rebuild, and still counts the node as a member, the node exits with `DIVERGED` and leaves its files untouched.

**The test.** `tools/defects/own_disk_after_split.py` runs real processes.

**Wrong guesses.** None.

**The cost.** The node exits, so only its log says why. The other nodes' `status` still shows it as down.

`tools/defects/status_misses_diverged_exit.py` shows that, and is expected to fail.
