# One machine's wrong clock voted twice

A machine with a wrong clock that came back with an empty disk within two seconds could outvote another node's clock, which then took a time a year ahead to have come.

**How it showed.** One of some 6,000 fresh seeds of the simulator failed with "m2 takes" a time "to have come". Whatever is due before such a time is deleted: keys with a lifetime, receipts and history.

**The cause.** A reading of a clock counts for two seconds, and readings were told apart by node. A machine with an empty disk is a new node, so its old reading and its new one made two of three.

**The fix.** A reading [displaces](../../../core/node/src/wall_clocks.rs) that of any other node at the same peer address, and that of any node which the shard map has dropped.

**The test.** `one_machines_clock_has_one_vote_though_it_comes_back_as_a_new_node`.

**Wrong guesses.** Heeding no node that is marked as replaced would come too late, since the planner marks it only after it has missed a report.

**The cost.** None. Nodes at different addresses are still taken to have different clocks.
