# The alarm for files in quarantine waited for the repair

Files in quarantine were compared with the forks only when they would have been deleted, so they are now compared as soon as every shard has a majority.

**How it showed.** It was a known limit of [an earlier fix](../old-disks/unusable-witness.md). For as long as another node stayed down, nothing said that a node's earlier files held writes which a trusted disk lacked.

**The cause.** The forks reached the disk only with the request to delete, which waits until every shard has all its replicas.

**The fix.** Once every shard has a majority and the map has every fork, the disk is asked to compare the files, and again whenever the forks change. It sets aside those that it would have set aside later, and deletes nothing. The rest are compared once more before they are deleted.
One lock keeps a comparison and a deletion apart.

**The tests** are `files_in_quarantine_are_compared_with_each_fork_while_the_cluster_is_still_degraded` and `files_in_quarantine_are_judged_alike_before_they_may_be_deleted`. The mutant is `quarantine_late_alarm`.

**The cost.** If any fork is known, each set's log is read once more in each run of its node, and for each new fork. No format changes.

**Its limit.** Nothing is compared while a shard has no majority or a replica is `DIVERGED`, and `status` already reports both.
