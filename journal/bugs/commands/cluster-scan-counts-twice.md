# A cluster-mode scan returned each key once for each master

Every node answered `SCAN`, `KEYS` and `DBSIZE` for the whole cluster. A cluster-mode client asks each master and adds up the answers.

**How it showed.** An audit through redis-py found every coin twice on six nodes. `tools/defects/cluster_scan_counts_twice.py` shows it.

**The fix.** On that port the leader of shard 0 answers for all keys, and the others say that they have none. Only `SCAN 0` is treated so: any node goes on from a later cursor, so a leader
that moves during a scan changes nothing. A node whose view of that leader differs from the map's says `UNAVAILABLE`. The planner no longer moves that leader for balance.

**The tests.** `only_the_leader_of_the_first_shard_answers_for_all_keys` and `the_node_that_answers_for_all_keys_goes_on_doing_so_as_the_cluster_grows`.

**What went wrong.** At first redis-py took only one or two nodes for masters. An idle client then found no keys after the restart of one, since it never asked the successor.
For a client that gives that library's name, `CLUSTER SLOTS` now leaves a leader out as a replica until it has named it as a master. Other clients are told of every replica, as the interface promises.

**What is left.** This is open: a map that was fetched while the present master of slot 0 led nothing finds no keys (`tools/defects/scan_with_old_map.py`). No node can tell, since a connection says nothing
of its client's map. The cure is to advertise slot 0 at a second address that always answers for all keys, which takes another port. A node that has just learned of a new master says `UNAVAILABLE` for two seconds, so the fan-out is wrong only if a map takes longer than that to spread.

**What else was considered.**
- *Each leader answers for its own slots,* as in Redis. But a client with an old map would miss some keys.
  A leader that moved between two masters' scans would lose or repeat a shard, and a sum of `DBSIZE` would be of no one moment.
- *A fixed node* is not a master to every client, and may be down. The master of slot 0 is the first that any client hears of.
