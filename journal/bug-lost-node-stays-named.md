# A lost node stays in `CLUSTER SLOTS` while the planner is lost too

This bug is open: while the shard map has no majority, cluster-mode clients are sent to a healthy shard's old leader that has frozen or lost power.

**How it showed.** Two of five real nodes were frozen, and both were among the shard map's three voters. One had led a shard that kept its other two replicas, and which soon had a new leader.
Every survivor still named the frozen node for that shard 30 seconds later. For as long as it was tried, which was 55 seconds, each new redis-py client timed out on that shard. The same write succeeded when it was sent straight to a survivor. Older builds do the same.

**The cause.** [A worker](../core/node/src/client_routes.rs) names the map's preferred leader, which only the planner changes. It corrects that by who answered for the shard in the last second, but cluster-mode clients send it no request for a shard that it says is elsewhere. So refreshing their maps does not help.
A node whose process was killed is left out, since its connections end.

**What avoids it.** Send the commands to the ordinary port of any node that is up.

**The test** is the expected failure `no_node_names_a_lost_leader_of_a_healthy_shard_although_the_planner_is_lost_too`.

**No fix was built.** A worker could name the leader that its node's replica follows, but a node with no replica of the shard would still name the lost one. That node would have to ask the shard, or be told which nodes are silent.
