# An old disk that restarted in a snapshot forgot a demoted witness

An old disk that restarted without rows took a snapshot's voters for those of its log and could elect an old log, so such a replica now counts every witness that names voters.

**How it showed.** It was found by reading the fix for [a snapshot that hid a witness](snapshot-hides-witness.md), and then scripted. A shard moves from A, B and C to A, C and D, unknown to B, and begins to replace C with E. A starts on a disk from before all that.
C offers it a snapshot of the joint change, and A gives up its rows and restarts. D and E answer it as learners. C then hands over to them, and answers as a learner too. A and B elected a second leader, which lacked every commit since the first move.

**The cause.** A [demoted witness](demoted-witness.md) does not count for a replica that has begun the same change, whose own log rules out an old one. After the restart raft-rs had the snapshot's voters, so A seemed to have begun it, while its log was as old as ever.

**The fix.** A replica that starts without rows gives raft-rs no voters, as a blank one does. It neither campaigns nor applies changes, and raft-rs starts afresh when the rows are installed. Until then, every witness that names voters counts. It still asks the snapshot's voters.

**The test** is `an_old_disk_that_restarts_in_a_snapshot_of_a_joint_change_still_counts_a_demoted_witness` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `no_voters_without_rows`.

**The wrong guess** was that asking the snapshot's voters afresh is enough. All of them can answer as learners, at different times.

**The cost.** A voter that has rebooted without rows also waits to match an entry that only a learner among its witnesses holds. That matters only if its vote is needed before the next election. No format has changed.
