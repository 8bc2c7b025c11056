# A full follower deleted its rows for a copy that it never fetched

A follower on a full disk gave up its rows for a smaller snapshot and then had no room to fetch it, so its shard stopped when one more node failed.

**How it showed.** In `tools/defects/full_follower_wiped.py`, another program fills one node's disk, most keys are deleted, and a second node is killed. Two replicas of three were up, and neither reads nor deletes were served.

**The cause.** The two halves of the exchange had different conditions. A follower that had been left behind deleted its rows as soon as the leader's were a sixteenth smaller.
But it fetched nothing while its disk was full, and deleting the rows did not cure a disk that lacked more than they took.

**The fix.** [Both halves](../../../core/replication/src/disk_space.rs) now go by the same mark, which is that half of the reserve is unused. A voter fetches rows above that mark, as it already took entries, and it may begin again there after a crash or an election.
Storage says how far below the mark the disk is. A follower gives up its rows only if the exchange frees twice that much. Otherwise it keeps them, and follows the log when a majority needs it.

**The tests.** `a_full_follower_keeps_its_rows_if_deleting_them_would_not_make_room_for_the_copy` and `a_full_follower_that_has_given_up_its_rows_is_filled_from_its_spare_reserve` both fail without the fix.

**The wrong guesses.** The first version took it that deleting a shard's rows always cures a disk, which is so only if the node's own data filled it.
Fetching whatever the disk says looks safe, since the copy is the smaller. But deleted rows give their space back only after a compaction, which the copy could leave without room.

**The cost.** A disk that is far below the mark stays full if no single shard frees enough, even when all of them together would. Its replicas stay usable, and the operator frees space or adds a node.
The decision rests on estimated sizes, and another program may take the freed space before the copy does. The replica then stays empty until half of the reserve is free again. Nodes report one more number, within peer format 12.
