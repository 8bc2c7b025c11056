# The original of a moved node kept its name if the moved node was the planner

An old copy never sends a report to its own ID, so a planner with that ID never heard of it, and the other nodes now forward its reports.

**How it showed.** `moved_original` failed twice on busy machines. Nothing was lost, but one or two of six shards did not serve for 20 seconds. It then passed 54 runs of 54, though in one of them the original never gave up its name.
In that run the moved node had kept the lead of the shard map. So we changed a copy of the script to start the original only after the network had mended, and to prefer clusters in which its ID is the highest. That failed in 12 of 17 runs, each time with 2 of 6 shards. In all 12 the moved node was the planner and the original kept its name.

**The cause.** A peer keeps one route to an ID for each lane, so two processes with one ID take each other's messages. That ends when the planner has heard from both, and [tells the old one](original-never-told.md). But what the original sent to the planner's ID stayed inside it, and the other replicas of the map dropped its reports. It did not set its files aside either, probably because its own status requests never reached the moved node, and so found no leader for that node's groups.

**The fix.** A node [forwards](../../../core/placement/src/heartbeater.rs) a report to the planner's address in the map, if it comes from damaged or old files that have the planner's ID and another address. The planner judges it as it would any other. The changed script then passed 17 runs of 17, in 14 of which the moved node was the planner, and `moved_original` passed 36 of 36.

**The test.** `an_old_copy_of_the_planners_own_node_is_reported_by_another_and_told_so` fails without the fix.

**What remains.** Until the original is closed, it still takes some of the moved node's messages. In 41 of those 54 runs the moved node was itself found old, and had to be copied afresh. The likely reason is that the original claimed a replica and accepted entries in its place. Having links prefer the address in the map was argued. It might prevent that, but it changes how every moved node is reached, and the simulator does not run that code.
`a_moved_node_keeps_its_files_although_its_original_is_started` is an expected failure that shows the same effect in the simulator. There the moved node lost its name in all 24 runs in which it was cut off as the original started, and in 8 of 12 in which it was not.

**The wrong guess** was that every process can reach the planner by its ID. **The cost** is one more message for each report of such a copy.
