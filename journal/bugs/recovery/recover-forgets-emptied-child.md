# A second `recover` called a write applied that a child had lost in the first

**Fixed.** A parent's write is listed as `perhaps applied before a split` if its key has since passed to, or through, a shard that has ever been rebuilt.

**How it was found.** Disaster 16016000 failed on `11d591bc`, because a key that was listed as applied was absent. The code for [stale cuts](revived-cut.md) had no part in it: the run has none of its inspections.

**The cause.** Shard 2 committed the write at 0.85 seconds, and gave its key to shard 3 at 5.41. Shard 3 had no survivor, so the first recovery said so and started it empty. A survivor then lost power, and a second recovery rebuilt the write's anchor again. Shard 2 still had the write in its log. The [earlier fix](recover-vouches-for-child.md) doubted it only if the child was being rebuilt in the same run, and shard 3 was now healthy.

| option | verdict |
|---|---|
| Doubt it only if the child was started empty | Argued. The map does not record that a survivor lacked the handover, which loses writes too. |
| **Doubt it if the map has any rebuild of a later owner** | Chosen. The map has those already, so no format changed. It alters the listing, and never the plan. |

**The cost.** A write that the child has kept is doubted too, even after `trust-disk`, for as long as the parent's log has it.

The test is `a_second_recovery_does_not_call_a_write_applied_that_a_child_lost_in_the_first`, and the mutant is `recover_forgets_emptied_child`. The simulator's check did not change.
