# A node never heard of a planner to which its link was broken

A node that came back with an old map never got a new one if its links to the planner and to its `--join` peers were broken, so it now asks the map's other replicas too.

**How it showed.** In seed 760006376 of the simulator, at `9ed1192`, a node came back while its link to the planner's node was broken. That node had joined under a new name while it was away. For as long as the link stayed broken, it did not know the leader of two shards, and `status` called it down.

**The cause.** Only the planner answers a report, and a node relays only to members of its own map. A node that has lost the planner greets its `--join` peers, who would send it a newer map, but none of its greetings arrived.

**The fix.** It also greets the nodes of the map's group, as its own map lists them.

**The test** is `a_node_that_reaches_neither_the_planner_nor_its_join_peers_gets_the_map`.

**The wrong guesses.** It first looked as if `status` gave up before a relay was found. A test without the broken link passed, since the planner invites every member that it misses.

**The cost.** A node that has lost the planner sends up to five more small messages with each greeting. No format changed.

**A node that reached none of those either** got no map, although it could reach other members. With each greeting it now also greets one more member of its own map, in turn, beginning after itself. That costs one small message each time.
The test is `a_node_that_reaches_no_replica_of_the_map_that_it_knows_gets_the_map`, and the mutant is `greets_in_turn`.

**Its limit.** The search takes longer the more members are out of reach. A node that can reach no node that it has heard of still needs a `--join` that names one which it can.
