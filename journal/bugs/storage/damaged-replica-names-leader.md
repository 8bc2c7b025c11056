# A damaged replica's last leader stayed in `CLUSTER SLOTS`

A node whose replica was stopped as damaged kept naming that replica's last leader in `CLUSTER SLOTS` until the replacement had a copy, and now goes by the map.

**How it showed.** In a scripted test of [the fix for a lost node that stays named](../connections/lost-node-stays-named.md), a leader's replica was damaged and the copy to its replacement was held up. The map preferred the new leader, but the damaged node named itself. That cost its clients a network hop, and no answer was wrong.

**The cause.** [A worker](../../../core/node/src/client_routes.rs) trusts what its node's replica follows for as long as the map lists that replica. The map lists a damaged one until it has been replaced, but a replica that has stopped reports nothing more.

**The fix.** The supervisor tells every worker when a replica is stopped as damaged, and they forget whom it followed.

**The test** is `a_node_whose_replica_is_damaged_does_not_name_the_leader_that_it_last_followed`. The mutant is `damaged_replica_names_leader`.

**Wrong guesses.** Ignoring every replica that is leaving would be shorter, but a healthy one would then name a lost leader again while the planner is lost. Reporting that the replica has no leader would make the node's writes ask for one first, even after the replica had gone.

**The cost.** Each worker gets one message from its own node for each damaged replica. No format changed.
