# A lost map and the cluster's replaced each other

Whole maps were compared by version alone, which brought deleted users back after `trust-disk`, so the version now leaps at a fork and a lost map is kept until it has been merged.

**How it showed.** In `tools/defects/lost_map_replaced.py`, the only node that knew of a deletion took the cluster's map from a peer, so the planner had nothing to [merge](newer-map-returns.md). The planner did the same to a map that was older than the deltas that it keeps.
In `tools/defects/lost_map_prevails.py` the lost map had the higher version, and a node that could find no planner took it. That brought back a user who was deleted *after* the trust. `recover` chose that map too, as `tools/defects/lost_map_recovered.py` shows.

**The cause.** Only the planner knew of stamps, and only of the last 128.

**The fix.** When the map's group forks, the version leaps, and the map records the versions that it skipped. Any map with one of those is lost, however old it is.

- A lost map is never the newer one.
- Its holder takes no whole map until one names its stamp as merged. Meanwhile that node is [fenced](../access/lost-users-return.md).
- A recovery imposes its map, since there may be no planner until it is over. Nodes that move at the same time also still take the newest of their maps. The runbook says to check the users.
- The map remembers which lost table of users it has taken. Before, the first of two that returned counted as a change, and shut out the later one.

**The tests.** `a_lost_map_is_merged_however_old_it_is_and_whatever_map_reaches_its_holder_first` and the two after it in [`users.rs`](../../../core/placement/tests/scenarios/users.rs).

**The wrong guess** was that a report reaches the planner before any map reaches its sender. The fence has every peer send its map at once.

**The cost.** A node with a lost map serves no clients until a planner or a recovery has dealt with it. A map has about 30 more bytes for each fork of its group, and its version is then a large number.
