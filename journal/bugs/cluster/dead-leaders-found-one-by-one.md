# Dead leaders were found one by one

Long after a zone was lost, each worker still found each of its dead leaders by a timeout, so pipelines over many shards were refused.

**Who found it.** An independent model's test of large clusters.

**How it showed.** Among 48 idle nodes, 20 seconds after a zone fell silent, about 500 of 600 pipelined `INCR`s were refused.

**The cause.** An idle route followed the shard map only above 128 nodes. Each dead leader cost 0.4 s, and a pipeline's batches met them in series.

**The fix.** Idle routes follow the map at every size. None of the 600 is then refused, even 5 seconds after the fault.
Giving up all routes to a node with the first was not built. A zone has many nodes, so the timeouts would still add up.

**The cost.** The map names a preferred leader before that leads. A request in between takes a round of leader pings more.

**What it leaves.** While the map's group has no majority, or for a leader that the map did not prefer, a worker on a node with no replica of the shard still needs one timeout.

**The tests.** `among_few_nodes_an_idle_route_follows_the_map_and_one_in_use_does_not`, and `tools/defects/dead_leaders_found_one_by_one.py`.
