# A fork from an older copy passed for the earlier one

Forks were ordered by their places in the log, so a lost map that knew of an earlier `trust-disk` could still delete writes that were acknowledged after a later one, and they are now ordered by term.

**How it showed.** In `tools/defects/fork_from_older_copy.py`, two disks are copied, two nodes are rightly trusted after a reboot, and the cluster grows. The copies are then trusted. When the other nodes returned, 3 of 12 keys that had been acknowledged since were gone.

**The cause.** [The merge](../recovery/merge-drops-voters.md) keeps the replicas of the side with the later fork, and the planner records only a later fork. The copies' fork came later in time, but at an earlier entry.

**The fix.** A fork's term, which grows with time, is compared first.

**The test.** `a_later_fork_prevails_though_it_went_on_from_an_older_copy` in [`users.rs`](../../../core/placement/tests/scenarios/users.rs).

**The wrong guess** was that the two orders agree. They do within one log.

**The cost.** Two fields changed places, on disk and between nodes.
