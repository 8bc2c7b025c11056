# A lost node stays in `CLUSTER SLOTS` while the planner is lost too

This bug is partly open: while the shard map has no majority, a node with no replica of a healthy shard sends cluster-mode clients to that shard's old leader that has frozen or lost power.

**How it showed.** Two of five real nodes were frozen, and both were among the shard map's three voters. One had led a shard that kept its other two replicas, and which soon had a new leader.
Every survivor still named the frozen node for that shard 30 seconds later. For as long as it was tried, which was 55 seconds, each new redis-py client timed out on that shard. The same write succeeded when it was sent straight to a survivor. Older builds do the same.

**The cause.** [A worker](../../../core/node/src/client_routes.rs) named the map's preferred leader, which only the planner changes. It corrected that only by who answered for the shard in the last second, but cluster-mode clients send it no request for a shard that it says is elsewhere. So refreshing their maps did not help.
A node whose process was killed is left out, since its connections end.

**The fix, for a shard's own replicas.** Once neither the map nor the leader that its node's replica follows has changed for 2 seconds, a worker names that leader. The wait leaves a handover that the planner has begun to the map.
On five real nodes with two of the map's voters frozen, both surviving replicas named the new leader within 4 seconds. A new redis-py client with its default settings had needed 49 seconds for its first write to such a shard.
It now needed 0.3 seconds if it began at a replica, and 5 to 30 if it began at the third survivor, since it asks another node for a map after a timeout. In one run of three it needed 5 to 25 wherever it began, probably since it first asked a frozen node that was named for a lost shard.

**What is open.** A node with no replica of the shard still names the lost leader. Only the link monitor on worker 0 knows which nodes are silent, and it would have to tell the other workers.
Any node may also name a frozen node for a shard that has lost its majority. With a frozen node in the map, all 8 starts of ioredis and all 3 of Lettuce, with their default settings, had made no trade after 25 seconds. Beside a frozen node that the planner had taken out of the map, all traded within 4.

**What avoids it.** Send the commands to the ordinary port of any node that is up.

**The tests** are `a_shard_s_replicas_do_not_name_its_lost_leader_although_the_planner_is_lost_too`, whose mutant is `lost_leader_named`, and the expected failure `no_node_names_a_lost_leader_of_a_healthy_shard_although_the_planner_is_lost_too`.

**Wrong guesses.** An attempt took a node for lost if the map preferred it for a local shard and no local replica followed it, and avoided it for other shards too. It gained nothing on real nodes, where the third survivor had no replica of any shard that the frozen node had led, so it was undone.
A node without a replica could name itself, but on the small side of a partition it would then draw clients away from shards that serve on the other side.

**The cost.** No message was added, and no format changed. If a handover takes over 2 seconds, the shard's replicas name the node that still leads, and not the one that is about to.
