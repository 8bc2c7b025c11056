# A node with a hanging disk refused a new shard's keys

A node that could not save a shard map routed by an old one, and it now routes by the newest.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** In `tools/defects/stalled_disk_freezes_routes.py`, the node answered `OVERLOADED` for `DBSIZE` and for all keys of a shard that had split elsewhere 30 seconds before.

**The cause.** A map that changes the node's own replicas or the users is published only once it is durable, and so is every later map. Coordinators went only by the published map.

**The fix.** Workers [route by the newest map](../../../core/node/src/division.rs) of their history, saved or not. A route is only a hint, which the shard checks, and maps that are harmless were already used before they were saved.
Replicas, their splits and the fences still go by the published map.

**The cost.** Such a map costs one more message to each worker.

**The tests** are `a_node_whose_log_hangs_routes_by_a_map_that_it_cannot_save` in the simulator, and the script. That used to hold the map back by adding nodes, but the planner does not always move a replica off the sick node, so its set-up could fail. It now adds a user, and still fails on the old code.
