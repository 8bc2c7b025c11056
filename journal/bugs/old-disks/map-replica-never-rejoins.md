# A voter of the map never rejoined beside a dead one

A rebooted voter of the map could leave out a dead one only while the group had no leader, and now may at any time, though a moved one still waits.

**Who found it.** An independent model's test of restarts.

**How it showed.** In `tools/defects/map_replica_never_rejoins.py`, one of five nodes had died and been replaced in its shards. Another machine crashed and came back, and its replica of the map stayed silent. One more death then cost the map its majority.
In `hung_witness_keeps_map_leader.py`, a voter whose disk hung kept the leader in office and granted nothing. Two planned reboots then left the map unable to commit, so no seal counted.

**The cause.** The map's group keeps a dead voter for which there is no other node. A claim left one voter out only while no witness led, on the ground that there was no need otherwise. By the time there was no leader, two were missing.

**The fix.** The condition is gone. [The rule's argument](../../decisions/witnessed-runs.md#the-rules-and-why) never used it: any majority that counts the original has two other voters, of which one is a witness. That costs nothing.

**The tests** are those scripts, the [search among clones](../../decisions/clone-search.md), and `a_voter_of_the_map_rejoins_after_a_crash_beside_a_dead_one` in [`restarts.rs`](../../../tools/simulator/src/scenarios/restarts.rs).

## What is left

A voter that has moved, or is otherwise in doubt, still needs every other. Without that the search lost a commit, when copies of two voters each claimed from the other's original. It rejoins once the dead node is back or has a replacement.
`a_voter_of_the_map_rejoins_after_a_move_beside_a_dead_one` is the expected failure.
