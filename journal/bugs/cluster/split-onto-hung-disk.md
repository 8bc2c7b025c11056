# A split onto a hung disk held up every later one

The planner founded a new shard on a node whose disk hung, and never moved that replica. It now does neither.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** One of six nodes had a disk that hung on syncs, as `status` said. A quiet shard with a follower there was told to split, and waited for as long as the disk hung. So did every later split, on sound nodes too. The same happened if the disk began to hang just before the split or during it. No data was wrong.

**The cause.** `can_split` did not look at the report of a hung disk, and a quiet shard's follower counts as caught up. A cut waits for every voter of the new shard. The planner [gave up a new replica on a hung disk](stalled-newcomer-blocks-repair.md) only if it was a learner, and a new shard's founders vote from the start.

**The fix.** No split begins while one of the shard's nodes says that its disk hangs. That is not enough by itself, since an idle node may find out only when it saves the map that has the split. So every replica of a pending split's new shard is also replaced if its disk hangs.
That is the same move as when such a node dies or is decommissioned. It needs a majority of the old voters and of the new, and the cut still waits for every voter.

**The cost.** A shard that has a voter on a hung disk does not begin to split until that disk works or its node is replaced. A disk that stalls for 10 seconds during a split costs one more copy of the new shard. If no other node can take the replica, the split waits, as it does for a dead node, and [holds up later ones](split-holds-up-splits.md).

**The tests** are `split_onto_hung_disk.py` and `split_before_hang_is_noticed.py` in `tools/defects`, `no_split_begins_on_a_disk_that_is_known_to_hang`, and the simulator's `a_split_ends_although_a_disk_has_hung_unnoticed_as_it_begins`.

## What is left

An independent model's test of this fix found two bugs, which are open. No fix has been tried.

- A disk whose reads hang counts as hung too, although it could take the copy, and nothing replaces the parent's voter there. So a split that used to end now does not begin. `tools/defects/hung_reads_block_split.py` is expected to fail. The fix was kept, since that wait holds up no other split.
- A disk that takes 400 ms for a sync is never caught up, and is not replaced, so it holds up its split and every later one. The last release does the same. `tools/defects/split_onto_slow_disk.py` is expected to fail.
