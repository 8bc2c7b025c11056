# A node with a newer map stopped all changes to the map

After `trust-disk`, a map that the map's own group had lost made the planner take itself for superseded for ever, so the planner now merges such a map and commits the result under a higher version.

**How it showed.** In `tools/defects/newer_map_returns.py`, two old disks are trusted, and the third node returns with a newer map. `ACL DELUSER` answered `UNKNOWN` for good, and nothing was repaired.
If the cluster had made as many changes meanwhile, the node instead kept its own map, with users that had since been deleted.

**The cause.** Maps were compared by version alone, and after a fork a version names two maps.

**The fix.** Each map has a *stamp*, which is a hash of the deltas that made it, and a delta applies only to the stamp that it names. When a node reports a stamp that the planner has never made, the planner asks for that map and merges it. [Fencing](../../decisions/fencing.md) has since replaced that.

- For each group, the assignment of the later generation prevails, since the shard may have moved by it, unless the shard has itself gone on from a trusted disk. If that is not the returning map's, a replica that only that map lists is kept until its group lets it go.
- Members that only the returning map has are added.
- The returning map's users are taken if the cluster has not changed its own since the fork. Otherwise the changes that only the missing node had are lost, like its other writes. [Meanwhile that node is fenced](../access/lost-users-return.md).

A planner that really has been superseded does the same, and commits nothing. [That of a lost history](lost-planner-merges.md) must not.

**The tests.** `a_map_that_its_group_has_lost_stops_no_change_and_keeps_no_user` and `replicas_that_moved_by_a_map_that_its_group_has_lost_stay_where_they_are`, in [`users.rs`](../../../core/placement/tests/scenarios/users.rs).

**The wrong guesses.** Forcing the cluster's map on the node would delete replicas that had become voters. Taking the node's map whole would bring back users who were deleted after the trust.

**The cost.** A hash of each delta on each node, and a few bytes in each map, delta and report, so both formats changed.

**Later.** A lost map [was often replaced before it could be merged](lost-map-replaced.md), and the merge [could drop a shard's voters](merge-drops-voters.md).
