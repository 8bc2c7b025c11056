# A rebooted voter waited for a lost one, whose removal waited for it

A group that shrank from five voters to three never removed a lost voter whose successor was on the same node, so such a voter now goes alone if the target has no live majority.

**How it showed.** Seed 1565 broke `Recovers` at the commit `7a3177ba`. A decommission had "1 replicas left to move" for ever. The shard served all the while, with three of its five voters.

**The cause.** The target was a sound voter, one that had rebooted, and the successor of a damaged one. The successor cannot start until the damaged voter has gone, so the leader's first step was towards the other two, and needed both. But the rebooted voter stayed silent until every voter had answered it, the damaged one included.

**The fix.** If too few of the target have caught up, the leader [demotes only the voter that is in its successor's way](../../../core/replication/src/membership.rs), provided that a majority of those that remain have. The rebooted voter then has all its answers, and the move goes on.

**The test** is `a_lost_voter_goes_alone_if_the_target_needs_one_that_waits_for_its_answer`, which stalls without the fix as the seed did.

**Wrong guesses.** The pacing of copies and the handling of weak nodes were suspected, and neither has a part in it.
