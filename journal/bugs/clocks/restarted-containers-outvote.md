# Restarted containers outvoted the other machines

The first [fix for shared clocks](one-clock-two-nodes.md) needed an answer from another kernel, and [the shard map](one-zone-outvotes.md) now stands in for that, as the cluster's zones did at first.

**Who found it.** An independent model's test of that fix.

**How it showed.** In `tools/defects/rebooted_host_outvotes.py`, one machine of three containers starts first, with a fast clock, and 30 of 90 keys were deleted. In `restarted_pair_outvotes.py`, two containers restart while the other machine is down.

**The cause.** A kernel that all known nodes share was ignored, and a node with two witnesses asks nobody else.

**The fix.** In a cluster of several zones, nodes of one zone and one kernel always share a vote.

**The tests.** The two scripts hold. Without zones the bug is open, and `containers_without_zones_share_a_vote_before_they_have_heard_another_machine` is expected to fail. Taking every silent member to be elsewhere would close it, but a cluster of containers on one laptop could then set no lifetime after a restart beside a dead node. The shard map could instead record that the cluster spans machines.

**The cost.** Zones that are played on one machine have one vote each.
