# A node without replicas forgot what it had heard

A node that had no replica never stored the counts that it had heard, and now keeps them in a file.

**Who found it.** An independent model's attempt to break [the storing of heard counts](relay-forgets-in-power-cut.md).

**How it showed.** Writes came through a fourth node that held no replica. After a power cut two old disks served beside it, and a read missed acknowledged keys.

**The cause.** An idle node stored its counts by writing a current replica's record again. A node with no such replica, or with a full disk, stored nothing.

**The fix.** The disk's maintenance thread looks twice a second. If there is news, and nothing has been stored since its last look, it writes `HEARD` and then `HEARD.copy`, so that a power cut tears at most one. A start passes on what they hold, as if it had just been heard. No replica takes part, and the code that made one write is gone.

The files also hold [the node's own losses](old-disks-write-over-proof.md), in case it is told of one after its last write. Their counts are not among those that a start compares with the other disks, since no entry depends on them. So they may be written at any time, even while the node holds back.

**What was weighed.** A write of the log with no replica would raise `sync_seq`, which [makes idle snapshots look old](idle-snapshots-called-old.md).

**The tests** are `tools/defects/relay_without_replicas.py`, and the simulator's `so_does_one_that_has_no_replica`. The mutant is `hearsay_unstored`.

**The cost.** An idle node syncs two small files about once a second while others write, where it synced the log and its watermark. The files are written only from cluster version 2, which [leaves a case open](relay-forgets-in-power-cut.md#what-is-left).
