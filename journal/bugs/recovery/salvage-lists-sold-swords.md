# `salvage` listed keys that had been deleted

A split's unfinished copy was listed as lost although the old shard had lost nothing, and repairing its keys made second swords.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** All 100 swords were served, and the runbook's repair would have given many a second owner.

**The cause.** [The fix for a new shard that starts again empty](../storage/salvage-empties-new-shard.md) listed every damaged copy. A copy is behind its parent, so it has keys that were deleted later.

**The fix.** A copy is not listed if its parent is in the same directory, has lost nothing, and has either not been cut or still has the frozen rows.

**The test.** `tools/defects/salvage_lists_sold_swords.py`.

**Wrong guesses.** That a listed key which is not served must have been lost. It can still have been deleted where the parent has lost entries too, and the runbook now says to check.

**The cost.** None.
