# An old copy in another directory did not know that it was old

Two nodes that were started on old copies in other directories vouched for each other although neither machine had rebooted, so a machine now compares a disk with every mark that it has for that node.

**How it showed.** `tools/defects/restored_beside.py` is [the story of two known rollbacks](known-rollbacks.md), but each copy is started where it lies, as a snapshot that is mounted beside its volume would be. A read missed 200 of 200 acknowledged keys.

**The cause.** The [evidence](../../decisions/old-disks.md#evidence) is kept for one node in one directory, and only that file was read. The mark that showed the rollback was in the file next to it.

**The fix.** A disk that its own file does not cover is [rolled back](../../../shell/storage/src/evidence.rs) if the same node has got further in any directory since the machine started. A disk that was merely moved lacks no write, and is treated as before.

**The test.** `so_is_one_that_is_started_in_another_directory_unless_it_lacks_nothing` fails without the fix.

**The wrong guess** would be to keep one file for each node. A copy that is started with `--new-cluster` would then take away its original's evidence.

**The cost.** Old copies of a whole cluster that are started on its own machines wait for `trust-disk` unless they are given `--new-cluster`, as they already did in their own directories.
