# A cluster-mode scan returned each key once for each master

Every node answered `SCAN`, `KEYS` and `DBSIZE` for the whole cluster. A cluster-mode client asks each master and adds up the answers.

**How it showed.** An audit through redis-py found every coin twice on six nodes. `tools/defects/cluster_scan_counts_twice.py` shows it.

**The fix.** On that port the leader of shard 0 answers for all keys, and the others say that they have none. Only `SCAN 0` is treated so: any node goes on from a later cursor, so a leader
that moves during a scan changes nothing. A node whose view of that leader differs from the map's says `UNAVAILABLE`. The planner no longer moves that leader for balance.

**The tests.** `only_the_leader_of_the_first_shard_answers_for_all_keys` and `the_node_that_answers_for_all_keys_goes_on_doing_so_as_the_cluster_grows`.

**What is left.** A client whose map is older than a change of that leader may not ask the new one, and finds nothing. And for the moment in which a new map spreads, two nodes or none may answer.

**What else was considered.**
- *Each leader answers for its own slots,* as in Redis. But redis-py gives a node the role in which `CLUSTER SLOTS` first mentions it, so it takes most leaders for replicas and would miss their keys.
  A leader that moved between two masters' scans would lose or repeat a shard, and a sum of `DBSIZE` would be of no one moment.
- *A fixed node* is not a master to every client, and may be down. The master of slot 0 is the first that any client hears of.
