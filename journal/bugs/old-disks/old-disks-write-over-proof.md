# Two refused old disks serve after a later power cut

Two old disks that had been refused caught up in another group, and a power cut then erased the proof against them, so a disk now stores the lost count of which it is told.

**Who found it.** An independent model's attempt to break [the storing of heard counts](relay-forgets-in-power-cut.md).

**How it showed.** Among six nodes, two voters of the shard map were rolled back and refused. After a power cut they served, and 200 of 200 keys were missing while `status` said `HEALTHY`. The last release serves them even without the power cut.

**The cause.** They catch up in the map's group, and so get new counts. The others store those over the lost ones, which they keep only in memory. The two record their loss only beside a current witness of the shard.

**The fix.** The stamp of each write now holds the lost counts of which the node has been told, if they have changed. So no write can give the disk a new count and leave out a loss that it knew of. A start takes the stored counts as if a node had just told them, and every other rule is as it was. The proof stays on the old disk, so the right one can be put back. It lapses for a replica that has been current since, and so after `trust-disk` or an acceptance.

**What was weighed.** The other nodes could store the count from before each leap. But they keep only one, so the old disk's next run would replace it.

**The tests** are `tools/defects/old_disks_write_over_proof.py`, and the simulator's `a_pair_that_was_refused_is_refused_after_a_power_cut_though_it_has_written_since`. The mutant is `told_loss_forgotten`.

**The cost** is one small record in the log, which is written only when a loss is heard. A power cut no longer ends the wait of an old disk's replica.

## What is left

The record is a new stored form, so it is written only from cluster version 2. `so_it_is_before_the_upgrade_is_finalized` shows that, and is expected to fail.
