# An abandoned learner kept its node from being used for a repair

A node that had failed while it was being filled kept its half-made replica until the whole repair was over, so the repair could not use that node and might never end.

**How it showed.** In `tools/defects/abandoned_learner.py`, one of three nodes dies. Its replacement D is killed while it is being filled, and so is the next, E. D then returns, but the shards stayed at two copies beside it.

**The cause.** Leaving replicas were dropped all together, once their group had met its target. The target named E, so it was never met, and a node that holds a replica of a group is given no other.

**The fix.** Each leaving replica is dropped by itself, as soon as its group has let it go. A leader removes an unwanted learner first of all, so that does not wait for any copy.
This is safe only because of [the generation that a group now logs](called-off-move.md).

**The test.** `a_node_whose_learner_was_abandoned_can_be_given_another` fails without the fix.

**The wrong guess** was that a target is always met in the end. **The cost** is that of the fix that it rests on.
