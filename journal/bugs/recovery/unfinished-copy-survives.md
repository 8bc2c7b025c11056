# `recover` empties a new shard whose survivor has an unfinished copy

**Fixed at cluster version 2,** but for [a stale map](#what-is-left). If the only survivor of a split's child had stopped in the middle of the copy, and the parent's survivor knew that the child had served, the child restarted empty.

**How it was found.** Disaster 420000477 of `8e008b2f` failed `Durable`, on a key that had been written four seconds before any fault.

**The cause.** A node was cut off 40 ms into the split of shard 1, with part of the copy. Its replica of the child was replaced, the child served, and the parent deleted its frozen rows. A quarter of a second later three nodes were lost, before the shard map had let the old replica go, so that replica was the child's survivor.
The rebuilt child asked for its handover, and the parent said that nothing was left. A child then [keeps its copy](child-drops-its-copy.md) only if that is whole, so it deleted every row, including the key.

**What the operator is told.** The listing says that the shard `may lose: everything, since that replica has seen no commit`, so the loss is announced, whatever the simulator's message says. But it names a survivor, and so lacks the advice for a shard with none. The promise that a shard keeps all that is in its survivor's log is broken, so the simulator's check is right to fail, and it did not change.

**The fix.** A cut waits for every voter of the child, so a replica that lacks the copy at the cut is one that the child has given up, and the map lists it as leaving. While the parent's map has the split as pending and lists such a replica, the parent passes over the child's `Serving`, and so keeps its frozen rows. A child that is rebuilt from that replica refuses the handover, and is given the rows as they were at the cut.

That is safe because any message of a split may be lost, and the parent asks again every 200 ms. It holds up no later split, since a shard with a pending split begins no other. The planner ends a split on the child's word alone, and the same report usually lets the old replica go. A split during which no replica of the child is leaving runs as before.

**The cost.** Such a parent keeps the frozen rows until it gets the next map, or for as long as the map's group is down. No format has changed.

These were argued, and not tried.

| option | verdict |
|---|---|
| Keep the unfinished copy | A hash's head could disagree with its fields, and the count of keys is unknown. It needs a scan that drops the torn keys and counts the rest, and its keys would still be from different moments. |
| Keep the frozen rows while any replica is leaving, even once the split is done | Balancing moves a new shard at once, so the parent's next split would wait for a whole move. |
| Keep the frozen rows of every split until the map has it as done | This would cover a leader with a stale map, but it changes how every split ends. |
| List the child as having no survivor | The advice would be right, and the keys would still be lost. |

**The tests.** `a_child_keeps_the_keys_of_its_survivors_unfinished_copy` was an expected failure, and passed unchanged. It now also waits for the planner to step down, since at version 1 a planner that was cut off logged the release, which committed later. `a_parent_deletes_its_frozen_rows_once_the_map_has_recorded_the_split` is new. The mutant is `frozen_while_leaving`.

## What is left

Before the upgrade is finalized, the cut itself deletes the rows. The expected failure is `a_child_keeps_the_keys_of_an_unfinished_copy_before_the_upgrade_is_finalized`.

The rows also go too soon if the parent's leader has not heard of the replacement at all, if the map records the split before it lets the replica go, or if every survivor's map is older than the one that let the parent delete them. These are argued from the code.
