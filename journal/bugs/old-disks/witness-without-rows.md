# A witness that had given up its rows named old voters

A follower that began a snapshot before it had replayed a change of voters went on naming the old ones, so an old disk could elect an old log, and it now takes the snapshot's membership at once.

**How it showed.** It was found by reading, and then scripted. C is away, and its shard moves from A, B and C to A, B and D. B is killed before its engine has flushed that change, and returns after the log has been trimmed.
It is offered a snapshot while it still replays its own log. Then A starts on a disk from before the move, and reaches B and C but not D. A and C elected a leader that lacked every commit since that disk was copied.

**The cause.** A witness names its voters only if it has applied all that it knows to be committed. One without rows has nothing to apply, so it always names them.
But B had dropped its rows with the change still unapplied, and kept the membership that went with them. So A never heard of D. Nor did B's own log count, since B could not be elected.

**The fix.** A replica that begins a snapshot takes that snapshot's membership. The engine already stored it with the deletion of the rows, so a restart found the same. A replica without rows neither campaigns nor applies changes, and raft-rs starts afresh when they are installed.

**The test** is `a_witness_that_gives_up_its_rows_while_it_replays_does_not_name_old_voters` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `membership_with_snapshot`.

**The wrong guess** was argued, and not built. Such a witness could name no voters, as one that is replaying does. But it can finish only when a leader sends it rows, and an election might be waiting for its answer.

**The cost.** None. No format has changed.
