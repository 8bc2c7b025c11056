# A lost history's new shard passed for a later one

**Fixed,** unless the trusted disks are at cluster version 1.

**Who found it.** An independent model's test of disks and recoveries.

**How it showed.** A shard split, all nodes were started on older disks and trusted, and the shard split again. One node's own disk was then put back. Its replica of the new shard led, and a read missed an acknowledged write. Files that were set aside were not listed for such a shard either.

**The cause.** Both histories gave the shard the same number, slots, replicas and terms. A node already refused a map that lacked one of its splits, but it compared splits by their contents.

**The fix.** A recovery that begins a history records in the map how many shards it took over from the last. A node whose own map has more than its history passed on exits with `DIVERGED`, as it does if the split was never made again. Until it adopts a map it is in another history, so no replica heeds it meanwhile.
Earlier files are judged by the same number, for the history that their own map names, so every write of such a shard is listed.

Founding the shard with other replica IDs was considered. The node would then have deleted its old replica, which may be the only copy of those writes. Giving the new shard a cut would have made it count as rebuilt.

**The cost.** Ten bytes of the map for each history. The whole node stays down until its operator empties it.

**The tests.** `tools/defects/new_shards_of_two_histories.py`, which now also reads through the other nodes and requires `DIVERGED`, since a node that has exited gives no wrong answer. `a_split_that_a_recovery_lost_is_not_taken_for_a_later_one_at_the_same_slot`, and `every_write_of_a_lost_shard_is_listed_although_its_number_has_been_given_out_again`.

**What is left.** A map of version 1 must stay readable by 0.2.0, so a recovery from one records nothing. `a_split_that_a_recovery_lost_at_version_1_is_told_from_its_twin` is the expected failure.
