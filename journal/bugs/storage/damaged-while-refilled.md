# A node that was damaged while it was being refilled waited for ever

A node whose new disk was damaged while it was being filled waited for a majority that its own unfinished learners denied it, so every shard stayed at two copies.

**How it showed.** In `tools/defects/damaged_while_refilled.py`, one of three nodes loses its disk, and its new log is cut short halfway through the copy. It then said `WAITING` for good.

**The cause.** A failed learner counts as a missing voter when a node asks whether its files can be spared, since it may just have been promoted. That made two of three into two of four.
The planner would withdraw the learner only if it replaced nobody, or if the voter that it replaced was back.

**The fix.** A failing newcomer for which there is no other place is always [withdrawn](../../../core/placement/src/planner/repair.rs). The voter that it was to replace goes back into the target, even if that voter is gone.
The group then removes the learner, has its two of three, and the node starts afresh. The withdrawal is safe because of [the generation that a group now logs](../cluster/called-off-move.md).

**The test.** `a_node_that_is_damaged_while_it_is_being_filled_again_starts_once_more` fails without the fix.

**The wrong guess** would be to stop counting the learner. A report can be late, and the learner may by then hold one of two copies of a commit.

**The cost.** A newcomer that is silent for as long as the planner waits for one, or whose disk fills, now loses its unfinished copies even if there is no other node for them.
