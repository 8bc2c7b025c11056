# A replaced member counted as a fourth node

Three nodes waited [as four do](one-old-disk-of-four.md) if the old disk was from just after a replacement, so a replaced member no longer counts.

**Who found it.** An independent model's test of [heeding lost writes](../../decisions/lost-writes.md).

**How it showed.** In `tools/defects/old_disk_after_replacement.py`, every shard stayed down. `f4bd482c` serves.

**The cause.** `LostWrites::set_map` counted a member that the saved map still listed as replaced. Such a member has no disk, so it cannot have heard of a write.

**The fix.** Only members that are active or leaving count. These three nodes then have [the limit](../../decisions/lost-writes.md#what-it-leaves) that any three have.

**The tests** are the script, and `a_member_that_has_been_replaced_is_no_fourth_node` in [`lost_writes.rs`](../../../tools/simulator/src/scenarios/lost_writes.rs).
