# The feed joined two pasts

After every node went back to older disks, a consumer's cursor was still accepted, so cursors now carry a fingerprint of the leaders that sealed what they have seen.

**How it showed.** In `tools/defects/feed_older_disks.py`, the feed gave no error, and by it both Ann and Bob had the one sword.

**The cause.** A cursor had only a position and the cluster's ID. Older disks keep that ID, and their clocks soon pass the position.

**The fix.** Before a leader answers a scan, it logs a *seal* of its clock under a random [epoch](../../../core/model/src/history/epochs.rs) ID, unless an earlier seal covers the scan. Each timestamp belongs to the first epoch that sealed it.
A cursor has the sum of the IDs that cover its position, one from each shard, and the coordinator compares that with the sum that the shards now give.
If every shard still has its seal, then every transaction up to the position was decided, and had its intents, in the logs that survive. If one lacks it, a new leader seals the position under another ID.
Within one past the sum never changes, so a line has the same cursor whoever reads it, and however often a consumer has resumed.

**The test.** `a_cursor_from_a_past_that_older_disks_have_lost_is_refused`, in which the disks are copied in the middle of a term, either all at once or one shard's first. The simulator's consumers use these cursors through every election, and may never be refused. It cannot put a whole cluster back, since its checker knows only one history.

**Wrong guesses.** Raft's terms repeat in the second past. An epoch that is logged only at an election, or that ends at the read-timestamp bound, also covers commits that came just after the copy.
Checking that the cursor's own transaction still exists misses an earlier one that another shard has lost.

**What it cost.** A request at the head of the feed makes every shard log a few bytes, and waits for that. This was not measured. Cursors are 16 digits longer, and the formats on disk and between nodes changed.
A cursor from after the copy is refused even if nothing was committed in between. A shard remembers 32,768 epochs within the retention period, and older cursors are refused.
A key's history asks every shard for its epochs, so that its lines equal the feed's. If one does not answer, the page comes up to 2 s later, with no fingerprint in its cursors. [No feed starts from such a cursor](cursor-without-fingerprint.md).
A cluster that is restored together with its memory keeps its epochs, and is not noticed.
