# A node with no replicas was called damaged

A node that had given up its last replica could refuse its own sound files at the next start, because a compaction had made its engine look as if it had lost a table.

**How it showed.** A decommissioned node was once seen to say that it was damaged. Its log was not kept, and restarting such nodes did not repeat it, so the cause below is inferred to be the same one.

**The cause.** The `WITNESS` file records the number of the newest table in the engine's ledger, which was believed never to fall. But dropping the last replica leaves a table of nothing but deletions,
and a compaction turns that into no table at all. If that happened as the process ended or began, the engine seemed to end before the table that had been synced.

**The fix.** Every [removal of a group's rows](../../../shell/storage/src/engine/change.rs) also writes one empty row, so the compaction always leaves a table, with a higher number.

**The test.** `an_engine_that_has_dropped_its_last_replica_is_not_taken_for_one_that_lost_a_table` fails without the fix.

**The wrong guess** was that the planner had called the disk old. **The cost** is one row in the engine, which older builds would ignore.
