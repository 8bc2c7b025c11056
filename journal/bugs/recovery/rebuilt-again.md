# An old disk carried out a recovery a second time

A survivor that was put back to a copy from before `tallyport recover` obeyed the recovery again and answered without later commits, so the instruction now lapses as soon as its group begins to grow.

**How it showed.** In `tools/defects/rebuilt_again.py`, the only survivor of three is recovered, two new nodes join, and all three acknowledge keys. One new node dies, and the survivor goes back to a copy.
It logged that it had been rolled back, made itself the only voter of every shard again, and answered reads without those keys.

**The cause.** The instruction stays in the shard map until its group has been quiet for a while, and for good if the map's group loses its leader first. A replica obeyed it whenever its term was below the instruction's,
and obeying ends [disk verification](../../decisions/old-disks.md). A founder did the same if it had no record, which also gave the map's group a vote that had forgotten everything.

**The fix.** The instruction [counts](../../../core/model/src/messages/placement/map.rs) only while the group's target is its source alone. The planner adds to that target only once the source has reported that it leads in the new term.
A source that then seems not to have obeyed is on an old disk, and is verified like any other.

**The test.** The simulator's scenario `a_disk_from_before_a_recovery_does_not_carry_it_out_again_once_its_groups_have_grown` fails without either the source's half of the fix or the founder's.

**The wrong guess** was that withdrawing the instruction soon was enough. Refusing every disk that is known to be rolled back would not do, since the runbook offers `recover` for just such a disk.

**The cost.** None. A node that has heard of no later map could still give an old disk the instruction, which [a second fix](old-map-rebuilds-again.md) has ended.
