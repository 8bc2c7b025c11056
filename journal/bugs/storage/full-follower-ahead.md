# A full follower gave up its rows while only it and its leader held a commit

A late offer of a smaller snapshot made a full follower delete its rows although its log had since become the best of the followers', so it now keeps them if its log goes beyond the snapshot.

**How it showed.** It was found by reading, and then scripted. A full follower lags, and is offered a smaller snapshot. Before it reads the offer, the other follower is cut off, and it helps to commit a write. It then deletes its rows, and the leader dies.
Two replicas of three were up and elected nobody, since one had no rows and would not vote for the other's shorter log. If the leader came back on an old disk, the write was lost, since only the logs of witnesses that can be elected count.

**The cause.** The leader offers such a snapshot only while a majority does without that follower. The follower took that to be still true when the offer arrived.

**The fix.** A follower that could go on from its log prefers a snapshot only if its log ends no later than the snapshot. All that it holds was then committed before the offer, and is on a majority without it.

**The tests** are `a_full_follower_keeps_its_rows_if_its_log_is_ahead_of_the_snapshot` and `nor_can_an_old_disk_then_elect_a_leader_without_it` in [`full_disks.rs`](../../../core/replication/tests/group/full_disks.rs). The mutant is `snapshot_behind_log`.

**The wrong guess** was argued, and not built. An old disk could count the log of a witness that has no rows. That saves the write, but still leaves nobody to elect.

**The cost.** A full follower that has passed the snapshot on offer waits for a newer one, which its leader opens within ten seconds. No format has changed.
