# A lost map took a shard away from the disks that had been trusted

A lost map's later placement prevailed even for a shard that had gone on from its earlier replicas, which deleted writes that were acknowledged after `trust-disk`, so such a shard now keeps its replicas.

**How it showed.** In `tools/defects/merge_drops_voters.py`, a cluster grows from three nodes to five, and two disks from before that are trusted. When the other nodes returned, 3 of 12 keys that had been acknowledged since were gone, and no disk had them.

**The cause.** [The merge](newer-map-returns.md) took the assignment of the later generation, since the shard may have moved by it. But if the shard's own group has forked, that move is part of what was lost.

**The fix.** The planner writes a group's forks into the map as soon as a leader reports them. An assignment that knows of a later fork prevails. The replicas that only the lost map lists are kept as leaving, and learn from the map that they have diverged, since they could otherwise elect a leader among themselves.

**The test.** `a_shard_that_went_on_from_trusted_disks_keeps_them_though_a_lost_map_had_moved_it` in [`users.rs`](../../../core/placement/tests/scenarios/users.rs).

**The wrong guess** was that only the map's group is rolled back. `trust-disk` speaks for every replica on a disk.

**The cost.** The map changes once for each group that forks.
