# A cluster-mode scan returned each key once for each master

This bug is fixed: redis-py gets each key once, and other clients do so [under the name `all-keys`, or get an error](../../decisions/listing-in-cluster-mode.md). Every node answered `SCAN`, `KEYS` and `DBSIZE` for the whole cluster, and a cluster-mode client asks each master and adds up the answers.

**How it showed.** An audit through redis-py found every coin twice on six nodes. `tools/defects/cluster_scan_counts_twice.py` shows it.

**The fix for redis-py.** redis-py gives a node the role in which `CLUSTER SLOTS` first names it. Where a second leader would first appear as a master, slot 0 now has an entry of its own that names all other leaders as replicas.
So that client has one master, and any map is right however old it is, since every node answers for all keys. Each command still goes to its slot's leader.

**The test.** `every_leader_but_the_first_is_named_as_a_replica_before_it_is_named_as_a_master`.

**The other clients** take every leader for a master (`tools/defects/every_master_has_all_keys.py`). The cure was thought to be a second port for slot 0 that answers for all keys, while the first answers for none.
That was a wrong guess, since a client that asks any one master would silently find nothing.

**What was tried.** In `6169e96d` the leader of shard 0 answered for all keys, and the other nodes said that they had none. That was taken out, because no node can tell whether its asker knows the present leader.
- After one restart of that leader, an idle redis-py found no keys, with no error. Showing it every leader as a master (`4574b133`) mended its scan, but it sends `KEYS` and `DBSIZE` to one node only.
- A map that was fetched while that leader was down found no keys either, and so did a program that asked one node.
- With a node dead, 3 runs of 10 still found no keys. The cause was not found.
- A scan was refused while that leader changed, so a rolling restart gave errors.

*Each leader could answer for its own slots,* as in Redis. But a client with an old map would miss keys, a leader that moved between two masters' scans would lose or repeat a shard, and a sum of `DBSIZE` would be of no one moment.
