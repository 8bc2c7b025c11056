# A node was ready before it had any data

`/ready` said 200 on a node that was empty or far behind, so an orchestrator that went on to the next machine stopped every shard or erased the cluster.

**How it showed.** `ready_while_empty` replaces three machines in turn, each once its predecessor is ready, and lost every key. `ready_before_copy` restarts a node whose log has been trimmed, and then stops the next. Every shard stood still until the copies ended.

**The cause.** The probe was written for load balancers. It asked only whether the node knew a leader of some shard that it held, which an empty node passes for want of shards. But it is the only question that an orchestrator can ask.

**The options.**

| `/ready` means | why not |
|---|---|
| the cluster is healthy | One dead node would take every node out of a load balancer. |
| the cluster has been healthy since this node started | After a power cut that one machine does not survive, no node would ever be ready. Each starting node would also poll every other, which is a million messages among 1,000 nodes. |
| this node's replicas have caught up | A new machine at a new address holds nothing while the planner waits out `--dead-after` for the old one, so it would be ready at once. |
| the last, and the second as well for a newcomer | This was chosen. |

These were argued, and only the last was built.

**The fix.** A node polls its neighbours and the map's replicas, as `status` polls everybody, until each of its replicas is a voter that takes part and that its leader calls caught up. It does not wait for a group that cannot elect a leader, but it keeps asking about that group.
A newcomer is a node that started empty, holds nothing, or is seen receiving a replica, and that holds no replica from `init`. It then polls everybody until the cluster is healthy. The verdict lasts until the node starts again.
A thread polls from the moment that the node starts, so a probe waits for nothing, and its answer does not depend on when it is first asked. The old test remains as `/serving`.

**The tests.** The scenarios in `core/placement/tests/scenarios/readiness.rs` ask as fast as they can, and check every group at the first answer that is not a refusal.

**A bug in the first version.** The verdict was dropped whenever the node was attached to its HTTP port, which happens twice a second and not once. A poll that waited for a dead node took longer than that, so no node was ready beside one.
Both scripts passed, since they wait with every node up. `test_a_node_left_alone_is_healthy_but_not_ready` caught it.

**What is left.** The probe speaks for one node's start. An orchestrator that adds three machines and then removes three others without asking anything more is not held back by it, and must use `tallyport decommission`.
Nodes that all restart in the middle of a repair are not ready until their copies end, which is why a load balancer should ask `/serving`.
