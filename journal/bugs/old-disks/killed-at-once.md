# A witness that was killed at once overwrote its last commits

A replica that had not heard of its last commits let them be overwritten after `trust-disk`, so it now keeps its last entries and says `DIVERGED` if the trusted disk was known to be old.

**How it showed.** In `tools/defects/killed_at_once.py`, two nodes acknowledge one key and are killed, and one of them is put back to an older copy and trusted. The other returned, let the key be overwritten, and `status` said `HEALTHY`.

**The cause.** [The commit index is saved](killed-witness.md) with the next write, or once the log is quiet. Until then a restarted replica takes the entry for one that never committed.

**The fix.** A trusted disk already leaps in terms, which marks a [fork](late-witness.md). It now lands in the second half of a block of 2,048 terms if it knows that it was rolled back, and otherwise in the first half. A replica whose log is better than the group's was at such a fork stops as diverged, whether it learns of the fork from an append, a snapshot or the shard map. A second disk that is trusted before anything is logged leaps to the same half.

**The test.** `a_last_entry_that_may_have_committed_is_kept_if_the_trusted_disk_was_known_to_be_old` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `old_disk_fork`.

**The wrong guesses.** Stopping at every fork would raise the alarm after a disk was rightly trusted, whenever the missing node had been leading under load. A flag in a message of its own could be overtaken by the append that does the harm.

**The cost.** After a disk that is known to be old has been trusted, a node may say `DIVERGED` for entries that were never acknowledged. No format changed.

**What was left.** A disk that [nothing knew to be old](killed-and-rebooted.md).
