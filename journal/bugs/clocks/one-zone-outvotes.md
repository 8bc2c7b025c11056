# Containers in one zone outvoted the other machines

Containers that started while the other machines were down took their cluster for one on a laptop, and the shard map now tells them otherwise.

**Who found it.** An independent model's test of [the fix for restarted containers](restarted-containers-outvote.md).

**How it showed.** In `tools/defects/one_zone_outvotes.py`, two containers with a fast clock restart while the other machine is down, and 60 of 60 keys with an hour to live were deleted.

**The cause.** `Machines::share_clock` counted a shared kernel only if the cluster had a second zone, or another kernel had answered in this run. Silence was taken to show that there was no other machine.

**The fix.** While it has no witness on another kernel, the planner's node asks one more member for the time in each round. Once two members have named different kernels, it sets `Property::SpansMachines`, which every node saves with its map. It clears that only when all members have named one kernel, so a cluster that moves onto one machine can still expire keys. The guess from zones is gone.

**The tests.** The script, and the simulator's `containers_without_zones_share_a_vote_before_they_have_heard_another_machine`, which were both expected failures. `keys_expire_in_a_cluster_that_has_moved_onto_one_machine` covers the clearing.

**The cost.** In a cluster on one machine, one node asks one more question in each round.

**What is left.** Nodes name their kernels only from cluster version 2, since `f4bd482c` cannot read that answer. Until the upgrade is finalized, containers are told apart only by their addresses. The expected failure is `containers_share_a_vote_before_the_upgrade_is_finalized`.
