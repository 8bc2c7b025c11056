# A witness whose files were unusable kept nothing

If the only node with writes that a trusted disk lacked returned with unusable files, they were deleted from the quarantine, so files are now compared with the forks first, and are set aside unless that clears them.

**How it showed.** In `tools/defects/unusable_witness.py` the [witness](killed-and-rebooted.md) returns without its engine's manifest. Its log is whole, and has the last acknowledged write. The node rejoined as a new one, its old files were deleted, and `status` said `HEALTHY`.

**The cause.** A node whose files do not open reads nothing from them, so it could not compare its logs with the forks. A whole cluster was taken as proof that the files were not needed, which is true only until a disk has been trusted.

**The fix.** The request to delete the quarantine carries the forks of every shard. The disk opens each set read-only, with the checks of an ordinary start, and compares it with them. This covers a trust that comes after the files have moved there, too.

| the set | what happens |
|---|---|
| Its log is whole, and no fork leaves out a commit or a write in it. | It is deleted, even if its engine does not open. |
| A fork leaves one out, or it went on from a trusted disk and its shard did not. | It moves to `set-aside/`, which `status` reports. |
| Its log cannot be shown to be whole, and some shard has a fork, or the set has a file named `FORKED`. | The same. |
| Its log cannot be shown to be whole, and neither is so. | It is deleted, as before. |

The map hears of a fork a moment after the shard's leader, so no files are given up or deleted while a leader reports a fork that the map lacks. A set is renamed before it is deleted, so that a crash does not leave remains that would be kept as unreadable.
Writes that a whole log holds are also written as text in the set, since nothing else could read them without an engine. A set that is marked `DIVERGED` stays in the quarantine as before, and `status` now reports it too.

**The tests** are that script, `files_in_quarantine_are_deleted_only_if_they_hold_nothing_that_a_fork_left_out` and `files_in_quarantine_are_judged_by_a_fork_that_the_map_has_yet_to_hear_of`. The mutants are `quarantine_left_out`, `quarantine_unreadable` and `quarantine_late_fork`.
The script used to accept files that were merely still in the quarantine. It now requires the key and its value in a directory that is set aside, and a healthy `status` that names the node, both before and after a restart.

**The cost.** Each set's log is read once before it is deleted. In a cluster that has ever had a fork, however long ago, a node with a damaged log keeps its old files until an operator takes them. If its new replicas do not fit beside them, their repair waits for that too. No format changes.

**Its limits.** The alarm came only when the files would have been deleted, [until a later fix](../storage/late-quarantine-alarm.md). A log that an earlier build wrote has no mark until this build has written to it.

**A trust that only the set knows of.** If the only record of a trust was in a log that could not be read, the cluster looked like one that never had a trust, and the set was deleted. The disk now makes an empty file named `FORKED` before it writes a shard's record that shows a fork, and that file moves with the set.
If there is no room for it, each later write tries again. It costs two syncs in a run of such a node. The test is `unreadable_files_are_kept_if_they_went_on_from_a_trusted_disk_unknown_to_the_cluster`, and the mutant is `quarantine_forked`.
