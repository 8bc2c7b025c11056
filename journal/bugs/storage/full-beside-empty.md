# A shard committed nothing while one follower was full and the other had no rows

A leader counted on a follower that had no rows, so its full follower declined every entry and even deletes waited, and it now counts such a follower as missing.

**How it showed.** It was found by reading, and then scripted. One follower has given up its rows for a snapshot, which is long or for which it has no room. The other's disk fills, and half of its reserve is used.
The shard committed nothing until the snapshot was installed, which could be never. Had the empty follower been dead, reads and deletes would have gone on.

**The cause.** Such a follower takes entries only when its leader says that it is needed. The leader said so only if the other was full too, or silent. One without rows answers every heartbeat, and reports `Empty` even on a full disk.

**The fix.** A follower without rows counts as one that cannot help to commit.

**The test** is `a_full_follower_is_needed_while_the_other_has_no_rows` in [`full_disks.rs`](../../../core/replication/tests/group/full_disks.rs). The mutant is `empty_is_no_help`.

**The cost.** While one follower takes a snapshot and the other is full, writes that add data get `UNAVAILABLE disk full`, as they do if the first is dead. Until now they used up the spare half of the reserve first. No format has changed.
