# A damaged table outlived its replica

In an engine of under 8 MiB, a damaged table outlived the replica that was rebuilt for it, and stopped its successor too.

**How it showed.** In the first test of [the scrub](../../decisions/scrub.md), every pass after the repair met the same bad block.

**The cause.** A replica is dropped by deleting a range, and a scan of the new replica still reads the old table beneath that. Only a compaction removes the table, and the reclaimer left small engines alone, since they have little room to give back.

**The fix.** The removal of a group's rows is always compacted. That compaction usually meets the damage, and the node is then replaced as a whole, as a larger one always was.

**The test** is `a_cold_table_that_rots_on_two_nodes_in_turn_loses_nothing`.
