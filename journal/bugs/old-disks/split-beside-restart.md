# A new shard's replicas began without evidence

A node that restarted just as a split began did not count its evidence for the new shard, which could then wait for an operator, and it now does.

**Who found it.** The simulator, in seed 1299 of `12fce2c3`.

**How it showed.** A disk was rolled back at 1 second, and healed. At 25 seconds a shard split, and two of the new shard's nodes restarted just then. The third lost power. All three replicas waited, and the split with them.

**The cause.** The map names the evidence under which a split's nodes ran when it began. A node that still has that evidence cannot have forgotten the new group. But while its run was unrecorded, it began the replica with no evidence at all.
So the replica needed every voter, and a machine that remembered a rollback marked it as old.

**The fix.** Such a replica begins with evidence, just as if it had been founded before the restart. It still waits for the run to be recorded. That costs nothing, and changes no format.

**The wrong guess** was that the planner could found the group again, since the parent has all of its rows. That was argued, and not built. The planner cannot know that the new shard has not begun to serve, and the parent would have to log a refusal of the old group first.

**The tests** are the first two in [`split_restarts.rs`](../../../tools/simulator/src/scenarios/split_restarts.rs).
