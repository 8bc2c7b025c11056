# `recover` can revive a cut that the child no longer accepts

This is open. The new shard's keys get `UNAVAILABLE` for ever, and no command brings them back. No answer is wrong.

**How it shows.** In disaster 13002390 of `b0d99276`, the leader of shard 1 logged a split's cut while it was falling behind, and was deposed before that committed. Its successor began the copy again, in a later session. Then the successor and one other node were lost. The child kept its majority, and the deposed leader was the parent's only survivor. `recover` rebuilt the parent from that log, cut and all, and reported success.

**The cause.** The rebuilt parent has deleted the child's keys, and owes it the handover of the first session. The child ignores a handover that is older than its copy, as it must while that could come from a deposed leader. The parent goes on sending it.

| option | verdict |
|---|---|
| Tell such a child that nothing is left, so that it finishes alone | Argued. It would drop every key if its second copy were unfinished, and otherwise lose the intents that the cut carried. The listing would say nothing of either, since the child is not rebuilt. |
| The same, with the child listed as a shard that loses writes | Not tried. The recovery would have to read the child's session. |
| End the survivor's log before a cut that the child's session proves uncommitted | Not tried. It would keep the most, since the parent would still have the keys. |

**The test.** `a_child_serves_although_a_recovery_has_revived_a_cut_that_is_older_than_its_copy` is expected to fail. It first shows that a child with no later copy takes the handover. It stages only the parent's leader and the child, so the last option would need a scenario of the simulator in its place.
