# Two refused old disks serve after a later power cut

This bug is open: the proof that they are old is lost once they have written again.

**Who found it.** An independent model's attempt to break [the storing of heard counts](relay-forgets-in-power-cut.md).

**How it showed.** Among six nodes, two voters of the shard map were rolled back and refused. After a power cut they served, and 200 of 200 keys were missing while `status` said `HEALTHY`. The last release serves them even without the power cut.

**The cause.** They catch up in the map's group, and so get new counts. The others store those over the lost ones, which they keep only in memory. The two record their loss only beside a current witness of the shard.

**The fix.** None has been tried, for lack of time. The old disk could store the loss that it has heard of, or each stamp could hold the former counts.

**The test.** `tools/defects/old_disks_write_over_proof.py` is expected to fail.

**Wrong guesses.** None.

**The cost.** None.
