# A damaged replica kept none of its lost commits

A replica that had stopped as damaged was deleted with the commits that a fork had left out, and those are now set aside too.

**How it showed.** It was found by reading the code, and has not been reproduced on real processes. In `commits_that_a_fork_leaves_out_are_set_aside_too` the disk is sent what a node sends when it deletes such a replica, and nothing was kept.

**The cause.** Only entries after the commit index were [set aside](bug-killed-and-rebooted.md), since a replica with lost commits stops as diverged and is never deleted. But one that has met a bad checksum no longer runs, and so is not compared with the forks.

**The fix.** If a fork leaves out the commit index, the disk copies from the start of the log. The file's first line gives the range of commits that were lost, so `status` says `SET ASIDE` even if none of them is still in the log.

**The test** is the one above, and the mutant is `set_aside_commits`.

**The cost.** A replaced node that exits as `DIVERGED` now writes its lost commits as text too.

**Its limits.** Lost commits that had been trimmed from the log are only in the damaged replica's rows, which are still deleted. The file says so.
