# A lost zone blocked changes to users

A change to the users was confirmed only if each group lacked at most one node, although a group of five has a majority without two.

**Who found it.** An independent model's test of large clusters.

**How it showed.** With either of two zones down and every shard serving, `ACL DELUSER` always got `UNKNOWN`. The map's five voters lie two, two and one.

**The cause.** The map lists a group's replicas, but not which of them vote yet. So any two were taken to be a possible majority.

**The fix.** If a group lacks more than one node, its leader is asked for its membership, by the request that `status` uses. The group must have adopted the map's target. The nodes that refuse older users must then be a majority of its voters, of its outgoing voters, of its target, and of the set in between if a voter is replaced on its own node.
Those are all the sets that can elect a leader on the way to that target, so a node with older users can win no election. A move within a lost zone no longer blocks a change either.

**A wrong guess.** A majority of the map's target is not enough, since a group that is growing to five may still have three voters.

**The cost.** One more round trip to such a group's leader. No format changed.

**The tests.** `a_change_is_confirmed_without_any_one_zone`, `two_absent_nodes_must_be_a_minority_at_every_step_of_a_move`, and `tools/defects/lost_zone_blocks_user_changes.py`.
