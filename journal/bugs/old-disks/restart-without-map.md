# Two restarted processes wait while the shard map is down

This bug is open, after an attempt that was undone: from five nodes up, two replicas that restart together cannot use their evidence until the map has a majority.

**Who found it.** An independent model's test of disks and restarts.

**How it showed.** In `tools/defects/restart_without_map.py`, a shard with all three replicas running refused work for over 30 seconds.

**The cause.** From five nodes up, evidence counts only once the map has recorded the run. Without that a replica claimed only from voters that are known to be current, and the two were each other's witnesses.

**The attempt,** in `bed1d648`. The record shows that no copy of the disk has run. A copy has no evidence, so it takes part either on a seal or by a claim from every voter. The node's record noted that no run has sealed the disk since the map last recorded one.
A replica that has evidence and that note needed only one current witness, which would know of any copy's claim. The other voters need only grant its own claim. The note names the run that wrote it, so a run that is killed before it writes one leaves none.

| option | verdict |
|---|---|
| Let evidence count once every voter answers. | Unsafe, as a mutant showed. Two clones can have served on their seals while the third voter was cut off. |
| With the note, need no current witness. | Unsafe, as a mutant showed. All three may be the leftovers of clones. |
| With the note, take part on evidence and claim nothing. | Argued. Copies that were made as each node restarted in turn would know of no later number, and could claim from each other. |

**Why it was undone.** It passed the script, but it let a shard be revived if all three of its nodes were declared lost or cloned and only one had never stopped, where that had taken two. And [a crash loop spent the evidence](killed-pair-spends-evidence.md), which made a new wait.

**The test** is the script, which is expected to fail.

## What no attempt can end

A shard is on A, B and C, which cannot reach the map. In each row, they have the same disks, evidence and messages in both runs. The second would lose acknowledged writes, so both wait.

| the run that should serve | the run that must not |
|---|---|
| B and C stop cleanly, and start again beside A. | The map is only out of their reach. Clones of B and C have served on their seals, and A heard nothing. |
| A is dead, and B and C are killed and start again. | Clones of B and C have claimed from A, and served. That is `two_clones_of_five`. |
| All three are killed, and start again. | Clones of all three have claimed from each other, and served. |

If C keeps running while A is dead and B restarts, the second run needs a clone of the running C, or a `trust-disk` or `recover` beyond their reach. That case waits too.
`without_the_map_two_processes_that_stopped_cleanly_go_on_too` is the expected failure.
