# A damaged replica kept none of its lost commits

A replica that had stopped as damaged was deleted with the commits that a fork had left out, and those are now set aside, and the replica is kept as diverged.

**How it showed.** It was found by reading the code, and has not been reproduced on real processes. In `commits_that_a_fork_leaves_out_are_set_aside_too` the disk is sent what a node sends when it deletes such a replica, and nothing was kept.

**The cause.** Only entries after the commit index were [set aside](killed-and-rebooted.md), since a replica with lost commits stops as diverged and is never deleted. But one that has met a bad checksum no longer runs, and so is not compared with the forks.

**The fix.** If a fork leaves out the commit index, the disk copies from the start of the log. The file's first line gives the range of commits that were lost, so `status` says `SET ASIDE` even if none of them is still in the log.

**The test** is the one above, and the mutant is `set_aside_commits`.

**The cost.** A replaced node that exits as `DIVERGED` now writes its lost commits as text too.

**The rows.** That fix still deleted the replica's rows, which alone have the commits that were trimmed from its log. A damaged replica now remembers its last commit. If the map lets it go and a fork leaves that commit out, it is not deleted, and the node starts again as damaged.
That start compares the replica's record with the forks, and keeps it as `DIVERGED`. If the node was already running as damaged, its files become unusable, and [are kept whole](unusable-witness.md). This costs that node one restart.

A replica that had already diverged could be lost in the same way, since it no longer counted as diverged once a read of its own met damage. It now stays as it is.

The tests of these two are `a_damaged_replica_is_deleted_only_if_its_shard_has_all_of_its_commits` and `a_diverged_replica_is_kept_even_if_it_meets_damage`, and the mutants are `damaged_rows_kept` and `diverged_then_damaged`. Neither has been shown on real processes.
