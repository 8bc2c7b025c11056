# Two restarted processes waited while the shard map was down

Two replicas that restart together without the shard map now go on if they were killed and the third has kept running, and the bug stays open after a clean stop.

**Who found it.** An independent model's test of disks and restarts.

**How it showed.** In `tools/defects/restart_without_map.py`, a shard with all three replicas running refused work for over 30 seconds.

**The cause.** From five nodes up, evidence counts only once the map has recorded the run. Without that a replica claimed only from voters that are known to be current, and the two were each other's witnesses.

**The fix.** The record shows that no copy of the disk has run. A copy has no evidence, so it takes part either on a seal or by a claim from every voter. The node's record now notes that no run has sealed the disk since the map last recorded one.
A replica that has evidence and that note needs only one current witness, which would know of any copy's claim. The other voters need only grant its own claim. The note names the run that wrote it, so a run that is killed before it writes one leaves none.

| option | verdict |
|---|---|
| Let evidence count once every voter answers. | Unsafe, as the mutant `seal_ignored_without_map` shows. Two clones can have served on their seals while the third voter was cut off. |
| With the note, need no current witness. | Unsafe, as the mutant `no_current_witness` shows. All three may be the leftovers of clones. |
| With the note, take part on evidence and claim nothing. | Argued. Copies that were made as each node restarted in turn would know of no later number, and could claim from each other. |

**The cost** is a few bytes in the node's record, which need cluster version 2. A shard can also be revived if all three of its nodes were declared lost or cloned, one of them never stopped, and none reaches a node that knows. That took two nodes that never stopped. The runbooks forbid both.

**The tests** are the script, the [search among clones](../../decisions/clone-search.md), and `without_the_map_two_processes_that_were_killed_go_on_beside_a_third_that_kept_running` and the two after it in [`restarts.rs`](../../../tools/simulator/src/scenarios/restarts.rs).

## What is left

A shard is on A, B and C, which cannot reach the map. In each row, they have the same disks, evidence and messages in both runs. The second would lose acknowledged writes, so both wait.

| the run that should serve | the run that must not |
|---|---|
| B and C stop cleanly, and start again beside A. | The map is only out of their reach. Clones of B and C have served on their seals, and A heard nothing. |
| A is dead, and B and C are killed and start again. | Clones of B and C have claimed from A, and served. That is `two_clones_of_five`. |
| All three are killed, and start again. | Clones of all three have claimed from each other, and served. |

If C keeps running while A is dead and B restarts, the second run needs a clone of the running C, or a `trust-disk` or `recover` beyond their reach. That case waits too.
`without_the_map_two_processes_that_stopped_cleanly_go_on_too` is the expected failure.
