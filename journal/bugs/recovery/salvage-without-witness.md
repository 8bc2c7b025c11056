# A salvage without WITNESS left its replicas free to vouch for others

With `WITNESS` lost, a salvage said that any amount might be missing and yet did not mark the replicas as rolled back, and it now does.

**How it showed.** It was found by reading. Two nodes that had been salvaged in this way would have [vouched for each other](../old-disks/known-rollbacks.md).

**The cause.** A lost `WITNESS` reads as zero, and no log ends before that. What the command printed [was right](salvage-understates.md).

**The fix.** Every replica is marked unless `WITNESS` shows that nothing is missing from the log's end.

**The test.** `without_the_witness_every_replica_may_have_lost_its_end` in [`salvage.rs`](../../../shell/storage/tests/disk/salvage.rs).

**The cost.** Such a node needs current witnesses or an operator, even if it has lost nothing.
