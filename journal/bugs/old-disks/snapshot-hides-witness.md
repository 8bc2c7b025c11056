# An old disk that had begun a snapshot forgot a demoted witness

An old disk that had taken a snapshot's membership but not yet its rows stopped counting a demoted witness and could elect an old log, so it now compares witnesses with the voters that its own log has reached.

**How it showed.** It was found by reading the fix for [a witness without rows](witness-without-rows.md), which caused it, and then scripted. A shard moves from A, B and C to A, C and D, unknown to B. A starts on a disk from before that, and D answers it before D has caught up.
C then hands over to A, D and E. D offers A a snapshot, and is cut off from it. A and B elected a leader that lacked every commit since the first move.

**The cause.** A [demoted witness](demoted-witness.md) counts only if it names other voters than the replica's own. With the offer, A's own voters became those that C named, while its log was as old as ever.

**The fix.** The comparison uses the voters that raft-rs has, which change only when the snapshot is installed. The log then starts at the snapshot, and itself rules out an old one.
A restart before that finds the snapshot's voters, which needed [a fix of its own](restart-hides-witness.md).

**The test** is `an_old_disk_that_has_only_begun_a_snapshot_still_counts_a_demoted_witness` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `voters_of_the_log`.

**The wrong guess** was argued, and not built. A replica could refuse every log that ends before the snapshot that it awaits. But it would then refuse a disk that an operator has trusted, too.

**The cost.** None. No format has changed.
