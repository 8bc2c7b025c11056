# Writes that trusted disks had acknowledged were deleted in silence

If a shard had moved in the history that its trusted disks lacked, that history could go on, and the trusted disks were then deleted as leftovers, so a replica whose fork its group never saw now stops as diverged.

**How it showed.** In `tools/defects/trusted_after_move.py`, the map's group is not rolled back. Two old disks of a shard are trusted and acknowledge a key. When the other nodes returned, the planner called both disks old. Both were set aside and deleted, and nothing said `DIVERGED`.

**The cause.** Every check asked whether a replica had commits from before its group's fork. None asked whether it had a fork that its group lacked. A leader of a lower term contradicts nothing, and a majority without a disk was taken to hold all that the disk did.

**The fix.**

- The planner records a group's forks when it lets a replica go. So a replica that the map does not list, and whose last fork the map lacks, stops as diverged. A recovery therefore no longer clears the forks.
- A replica that restarts stops as diverged if a leader and its majority, all on current disks, have yet to reach the term of its last fork.
- A node sets no files aside while the map lacks one of their forks.
- A decommissioned node with a diverged replica exits with `DIVERGED`, and does not say that its directory may be deleted.

If the shard has not moved, it has no majority without the trusted disks. The planner's verdict then makes them wait for `trust-disk` again, and they keep their writes.

**The tests.** In the same order: `a_replica_that_went_on_from_a_trusted_disk_is_kept_by_a_map_that_never_heard_of_that`, `a_trusted_replica_stops_if_the_history_that_it_lacked_still_has_a_majority`,
`files_that_went_on_from_a_trusted_disk_are_set_aside_only_if_their_group_did_too` and `a_decommissioned_node_with_a_diverged_replica_does_not_say_that_its_files_may_go`.

**The wrong guess** was that the planner's verdict was the fault. The disks are old, and the map alone deletes them too.

**The cost.** Bad files wait until the map has their group's last fork, which takes one report. The writes are kept, but [they are not served](two-majorities.md).
